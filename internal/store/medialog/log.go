// Package medialog keeps copies of segments in append-only files.
//
// The log is one run of bytes, cut into files of equal size. Its newest bytes lie in a ring in
// memory. Uploads append pieces to the ring as they arrive, interleaved, and one goroutine writes
// the ring to disk directly. A finished copy appends a trailer that lists its pieces and waits for
// the next sync, which it shares with every other copy that has finished. What has been written
// stays in the ring until it is overwritten, and serves reads of recent copies.
//
// The log has no index and is never scanned. The store's core records each copy's Location and
// Value, and a read is checked against the Value. All methods of a Log are goroutine-safe.
package medialog

import (
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/base/monitor"
)

const (
	mib = 1 << 20

	minRing, maxRing = 32 * mib, 2048 * mib
	minFile, maxFile = 16 * mib, 1024 * mib
	fileSeconds      = 10 // of ingest: how finely the log expires
	filesOnSmallDisk = 32
)

// ErrClosed is the answer of a Log that has been closed.
var ErrClosed = errors.New("the store is stopping")

// Options say where a log lies and what it should expect.
type Options struct {
	Data    string // the store's data folder
	Rate    int64  // bytes a second that are expected; it sizes the ring and the files
	MaxDisk int64  // bytes that the data folder may take; 0 for the whole file system
	Log     *slog.Logger
	// Neighbours returns the data folders of the host's other stores. It may be nil.
	Neighbours func() []string

	// Slot is the longest that a copy takes to arrive. Its first piece must still be in the ring when the
	// regions fetch it, or the live edge waits for the disk. So the ring holds two such times of ingest.
	Slot time.Duration

	// Folder holds the files. The default is Folder(Data).
	Folder disk.Folder
}

// Folder returns where a store's data folder keeps its media.
func Folder(data string) disk.DirectDir {
	return disk.DirectDir{Dir: disk.Dir(filepath.Join(data, "media"))}
}

// Log is an open media log. A position counts bytes from the start of this run's first file.
type Log struct {
	options   Options
	dir       string
	firstFile uint32
	fileSize  int64
	opened    opened

	prefetched prefetched

	wakeWriter, wakeKeeper, stop chan struct{}
	workers                      sync.WaitGroup
	measuring                    sync.Mutex // keeps an old measurement from replacing a newer one

	writingSince atomic.Pointer[time.Time] // nil between writes

	mu      sync.Mutex // never held across I/O
	closed  bool
	ring    *ring
	head    int64         // the next byte goes here
	written int64         // the ring may be overwritten below this; a multiple of disk.Block
	skipTo  int64         // where head goes once all is written, unless it has come there by itself
	waiting *batch        // copies whose trailers no sync has taken up yet; nil if none
	moved   chan struct{} // closed and replaced when written moves

	idleAt    int64     // where Release has found the head,
	idleSince time.Time // and since when

	failures int // a copy begun before the latest failure may have lost a piece
	failure  error
	failedAt time.Time

	files   map[uint32]int64 // the size of each file on disk
	pins    map[uint32]int   // open copies, by their first file
	doomed  map[uint32]bool
	space   Space
	reserve int64
	stats   Stats
}

// Stats are totals since Open.
type Stats struct {
	Written, Syncs, Failures int64
	FailedDeletes            int64
}

// Open starts a new file after any that the data folder has ever held.
func Open(o Options) (*Log, error) {
	if o.Folder == nil {
		o.Folder = Folder(o.Data)
	}
	l := &Log{
		options: o, dir: string(Folder(o.Data).Dir), opened: newOpened(), ring: new(ring),
		wakeWriter: make(chan struct{}, 1), wakeKeeper: make(chan struct{}, 1),
		stop: make(chan struct{}), moved: make(chan struct{}), files: map[uint32]int64{}, pins: map[uint32]int{}, doomed: map[uint32]bool{},
	}
	if err := disk.MakeDir(l.dir); err != nil {
		return nil, err
	}
	marker, err := l.findFiles()
	if err != nil {
		return nil, err
	}
	capacity, _, err := o.partOfDisk()
	if err != nil {
		return nil, err
	}
	if o.MaxDisk > 0 {
		capacity = min(capacity, o.MaxDisk)
	}
	l.fileSize = max(min(max(o.Rate*fileSeconds, minFile), maxFile, capacity/filesOnSmallDisk)/mib, 1) * mib
	if l.ring.bytes, err = disk.Map(o.ringFor(o.Rate)); err != nil {
		return nil, err
	}
	l.measure()
	l.workers.Go((&writer{Log: l, maker: &maker{Log: l, marker: marker}, complaints: monitor.NewComplaints(o.Log)}).run)
	l.workers.Go(l.keepHouse)
	l.workers.Go(l.keepRing)
	return l, nil
}

// Close fails every copy that is not yet durable.
func (l *Log) Close() error {
	l.mu.Lock()
	l.closed = true
	l.mu.Unlock()
	close(l.stop)
	l.workers.Wait()
	return l.ring.free()
}

// Stats returns the log's counters.
func (l *Log) Stats() Stats {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.stats
}

// Behind reports whether the disk is slower than the copies that arrive.
func (l *Log) Behind() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.head-l.written > min(l.ring.size(), Options{}.ringFor(l.options.Rate))/8
}

// place returns the file and offset of a position.
func (l *Log) place(position int64) (file, offset uint32) {
	return l.firstFile + uint32(position/l.fileSize), uint32(position % l.fileSize)
}

// positionOf is the reverse.
func (l *Log) positionOf(file, offset uint32) int64 {
	return (int64(file)-int64(l.firstFile))*l.fileSize + int64(offset)
}

// leftInFile returns how many bytes lie between a position and the end of its file.
func (l *Log) leftInFile(position int64) int64 { return l.fileSize - position%l.fileSize }

func wake(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
