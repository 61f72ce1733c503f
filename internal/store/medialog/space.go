package medialog

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/dustin/go-humanize"

	"lockstep/internal/base/disk"
)

// ErrNoRoom means that a copy was refused because the disk is nearly full.
var ErrNoRoom = errors.New("the store's disk is nearly full")

// The very end of the disk is kept for votes. The marks before it are counted in files that are not yet made.
const (
	minVotesRoom = 128 * mib
	ingestFiles  = 3
	urgentFiles  = 5
	fillingFiles = 8

	reserveShare = 3 // the reserve is at most this fraction of the disk, so that a small one is not always under pressure
)

// keptFiles is how many files' worth of writable bytes a copy must leave to the purposes after its own.
// Each of those frees room, or lets the core free some, so a disk that has filled can always empty again.
// A file that is worth emptying may be 15/16 full, so moves have that much.
var keptFiles = [...]float64{Backlog: 2.18, Blocked: 2.18, Ingest: 2.18, Repair: 3, Closing: 2.18, Deciding: 1.37, Lent: 0.94, Move: 0}

// Space is how full the disk is, in bytes.
type Space struct {
	Used int64 // by the data folder
	Free int64 // before the file system or MaxDisk, whichever comes first

	// Reserve is what the core needs to decide every channel's first undecided span. No Blocked copy may use it.
	Reserve int64

	Writable int64 // in the files that the log has or may make
	FileSize int64 // of new files
	// Closed has the size of each file that Release could delete. The map is never changed.
	Closed map[uint32]int64
	// Open is the rest of the files, which are or may yet be written. Nor is it ever changed.
	Open []uint32

	// Writing is how long the write or sync that is under way has taken.
	Writing time.Duration

	limit        string // which of the two
	votes, total int64
	made         int64 // the position at which the files that the log has end
	end          int64 // the same, with those that it may make
}

// Spare returns what may be written before the core must make room, or how much it must make. It starts
// well before any copy is refused, and earlier on a large disk, which takes longer to look through.
func (s Space) Spare() int64 {
	return s.Free - s.votes - max(fillingFiles*s.FileSize, s.reserved()+urgentFiles*s.FileSize, s.total/32)
}

// reserved returns as much of the Reserve as the disk can afford.
func (s Space) reserved() int64 { return min(s.Reserve, (s.Used+s.Free)/reserveShare) }

// TooSmallBy returns how much larger the disk must be to keep the whole Reserve, or 0.
func (s Space) TooSmallBy() int64 { return max(reserveShare*s.Reserve-s.Used-s.Free, 0) }

// AtReserve reports whether Blocked copies are refused.
func (s Space) AtReserve() bool { return s.Free < s.reserveMark() }

func (s Space) reserveMark() int64 { return s.votes + ingestFiles*s.FileSize + s.reserved() }

// Filling reports whether the core must make room.
func (s Space) Filling() bool { return s.Spare() < 0 }

// Urgent reports whether copies will soon be refused, or are.
func (s Space) Urgent() bool { return s.Free < s.votes+urgentFiles*s.FileSize }

// Refusing reports whether new copies are refused.
func (s Space) Refusing() bool { return s.Free < s.votes+ingestFiles*s.FileSize }

// Stuck reports whether there is too little room for any Move.
func (s Space) Stuck() bool { return s.Writable < s.FileSize/16 }

func (s Space) shortage(whom string, kept int64) error {
	return fmt.Errorf("%w: %s is left %s, and the last %s is kept for %s; a segment is given up only once it is in two other places",
		ErrNoRoom, humanize.IBytes(uint64(s.Free)), s.limit, humanize.IBytes(uint64(kept)), whom)
}

// Refusal returns nil if there is room to begin a copy, whether or not writes succeed just now.
func (s Space) Refusal(purpose Purpose) error {
	switch {
	case purpose <= Ingest && s.Refusing():
		return s.shortage("votes and repairs", s.votes+ingestFiles*s.FileSize)
	case purpose == Backlog && s.Filling():
		return s.shortage("live and earlier slots", s.Free-s.Spare())
	case purpose == Blocked && s.AtReserve():
		return s.reserveShortage()
	}
	return s.Overrun(purpose, s.FileSize/16) // so that few are begun in vain
}

// Overrun returns an error if so many more bytes of a copy would leave too few for the later purposes.
func (s Space) Overrun(purpose Purpose, size int64) error {
	kept := int64(keptFiles[purpose] * float64(s.FileSize))
	switch {
	case s.Writable-size < kept:
		return s.shortage("votes", s.votes+s.FileSize)
	case purpose <= Blocked && s.Writable-size < kept+s.reserved():
		return s.reserveShortage()
	}
	return nil
}

func (s Space) reserveShortage() error {
	return s.shortage("the undecided slots that the archives wait for", s.reserveMark())
}

// Space returns the latest measurement, which is at most half a second old.
func (l *Log) Space() Space {
	l.mu.Lock()
	defer l.mu.Unlock()
	space := l.spaceNow()
	space.Writing = l.writing()
	return space
}

// spaceNow allows for what has been appended since the measurement. The caller holds the lock.
//
// Files that are due count as used before they are made. So every mark goes by the head, as Writable does,
// and copies are refused in the order of their purposes however slow the maker is.
func (l *Log) spaceNow() Space {
	space := l.space
	unmade := max(min(l.endOfDueFiles(), space.end)-space.made, 0)
	space.Used, space.Free = space.Used+unmade, space.Free-unmade
	space.Writable, space.Reserve = space.end-l.head, l.reserve
	return space
}

// endOfDueFiles returns how far the maker has to go: through the file of the newest byte, and the one after it.
func (l *Log) endOfDueFiles() int64 {
	if l.head == 0 {
		return 0
	}
	return ((l.head-1)/l.fileSize + 2) * l.fileSize
}

// writing returns how long the write or sync that is under way has taken.
func (l *Log) writing() time.Duration {
	if since := l.writingSince.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// SetReserve changes Space.Reserve.
func (l *Log) SetReserve(bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reserve = bytes
}

// SetMaxDisk changes Options.MaxDisk.
func (l *Log) SetMaxDisk(bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.options.MaxDisk = bytes
	wake(l.wakeKeeper)
}

func (l *Log) measure() Space {
	l.measuring.Lock()
	defer l.measuring.Unlock()
	total, free, err := l.options.partOfDisk()
	s := Space{Used: l.otherFiles(), Free: free, limit: "on its file system", FileSize: l.fileSize}
	if err != nil {
		s.limit = fmt.Sprintf("as far as is known (%v)", err)
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	s.Closed = make(map[uint32]int64, len(l.files))
	open, made := l.firstOpen(), l.written-l.written%l.fileSize
	for number, size := range l.files {
		made = max(made, (int64(number)-int64(l.firstFile)+1)*l.fileSize)
		if s.Used += size; number < open {
			s.Closed[number] = size
		} else {
			s.Open = append(s.Open, number)
		}
	}
	if limit := l.options.MaxDisk; limit > 0 {
		total = min(total, limit)
		if limit-s.Used < s.Free {
			s.Free, s.limit = max(limit-s.Used, 0), "of its max_disk of "+humanize.IBytes(uint64(limit))
		}
	}
	s.votes, s.total = min(max(minVotesRoom, l.fileSize), total/16), total
	s.made, s.end = made, made+max(s.Free-s.votes, 0)/l.fileSize*l.fileSize
	l.space = s
	return s
}

// partOfDisk returns the store's part of its file system, and of the room that is free there. Stores that share one each count an
// equal part of that room, so no two keep the same bytes in reserve, and yet one that has more channels may fill more.
func (o *Options) partOfDisk() (total, free int64, err error) {
	parts := int64(1)
	for _, folder := range o.neighbours() {
		if disk.SameFileSystem(o.Data, folder) {
			parts++
		}
	}
	total, free, err = disk.Space(o.Data)
	return total / parts, free / parts, err
}

func (o *Options) neighbours() []string {
	if o.Neighbours == nil {
		return nil
	}
	return o.Neighbours()
}

// otherFiles returns the size of what the data folder holds beside media.
func (l *Log) otherFiles() (size int64) {
	_ = filepath.WalkDir(l.options.Data+string(filepath.Separator), func(path string, e fs.DirEntry, err error) error {
		if err != nil {
			return nil //nolint:nilerr // files come and go during the walk
		}
		if path == l.dir {
			return fs.SkipDir
		}
		if info, err := e.Info(); err == nil && !e.IsDir() {
			size += info.Size()
		}
		return nil
	})
	return size
}
