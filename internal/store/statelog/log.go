// Package statelog keeps a store's votes and ledger on disk. The records are the core's; this
// package frames them, syncs them and tells a torn write from damage.
//
// A file is a run of frames, each at a multiple of 4,096 bytes:
//
//	checksum (8) | "LSTL" | version (4) | length (8) | payload
//
// A ledger file has one frame. A votes file has a frame that lists its ledger files, the checkpoint,
// and then each Write twice. A file gets its name only once its first frames are synced, so a checkpoint
// takes effect at one instant: when its votes file is renamed. Until then, writes go on in the old file.
//
// A Log is not goroutine-safe, but for the work that Aside returns. It starts no goroutine and reads no clock, so that the simulator
// can run it.
package statelog

import (
	"errors"
	"sync/atomic"

	"lockstep/internal/base/disk"
)

// growth is how much room the votes file reserves at a time.
const growth = 256 << 10

// Log writes a store's state. After a failed Write, every Write fails: nobody knows what a failed
// sync left on the disk.
type Log struct {
	folder  disk.Folder
	ledgers []uint32 // the good ledger files that the newest votes file names
	damage  []string // for people
	damaged []string // the files to set aside
	unread  bool
	failed  error
	misread atomic.Pointer[error] // see Read

	number         uint32    // of the newest votes file; 0 if there is none
	votes          disk.File // nil until the first checkpoint
	end, allocated int64
	frame          []byte // reused
	written        int64

	next  *successor // nil unless a checkpoint is under way
	aside func()     // see Aside; it works only once
}

// Write returns once w is durable. The first Write after Open must be a checkpoint, so that
// nothing is ever appended behind a torn tail.
func (l *Log) Write(w Write) error {
	switch {
	case l.failed != nil:
	case l.misread.Load() != nil:
		l.failed = *l.misread.Load()
	case w.Checkpoint != nil:
		l.failed = l.checkpoint(w.Checkpoint, w.Records)
	case l.votes == nil:
		l.failed = errors.New("the first write after a start is not a checkpoint")
	case w.Switch:
		l.next.batches = append(l.next.batches, w.Records)
		l.failed = l.switchFiles()
	default:
		l.failed = l.append(w.Records)
		if l.next != nil {
			l.next.batches = append(l.next.batches, w.Records)
		}
	}
	if w.Draft != nil && l.failed == nil {
		l.beginDraft(w.Draft)
	}
	return l.failed
}

// Written returns how many bytes have gone to the disk since Open, in whole blocks.
func (l *Log) Written() int64 { return l.written }

// Close loses nothing, and nor does leaving it out.
func (l *Log) Close() error {
	l.aside()
	if l.next != nil {
		_ = l.next.close() // it never took effect
	}
	if l.votes == nil {
		return nil
	}
	return l.votes.Close()
}

func (l *Log) append(records []byte) error {
	l.frame = appendTwice(l.frame[:0], fileName(votesKind, l.number), l.end, records)
	if end := l.end + int64(len(l.frame)); end > l.allocated {
		l.allocated = end + growth
		if err := l.votes.Allocate(l.allocated); err != nil {
			return err
		}
	}
	end, err := l.put(l.votes, l.frame, l.end)
	if err != nil {
		return err
	}
	l.end = end
	return l.votes.Sync()
}

// put writes a frame and returns where the next one goes.
func (l *Log) put(f disk.File, frame []byte, offset int64) (int64, error) {
	size := disk.RoundUp(int64(len(frame)))
	l.written += size
	_, err := f.WriteAt(frame, offset)
	return offset + size, err
}
