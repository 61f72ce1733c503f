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

// Room is kept in this order, from the very end of the disk: for votes, for repairs, and for
// new copies to go on while the core frees what it can. The last two are counted in files.
const (
	minVotesRoom = 128 * mib
	repairFiles  = 1
	ingestFiles  = 3
	urgentFiles  = 5
	fillingFiles = 8
)

// Space is how full the disk is, in bytes.
type Space struct {
	Used int64 // by the data folder
	Free int64 // before the file system or MaxDisk, whichever comes first

	FileSize int64 // of new files
	// Closed has the size of each file that Release could delete. The map is never changed.
	Closed map[uint32]int64
	// Open is the rest of the files, which are or may yet be written. Nor is it ever changed.
	Open []uint32

	// Writing is how long the write or sync that is under way has taken.
	Writing time.Duration

	limit        string // which of the two
	votes, total int64
}

// Spare returns what may be written before the core must make room, or how much it must make. It starts
// well before any copy is refused, and earlier on a large disk, which takes longer to look through.
func (s Space) Spare() int64 { return s.Free - s.votes - max(fillingFiles*s.FileSize, s.total/32) }

// Filling reports whether the core must make room.
func (s Space) Filling() bool { return s.Spare() < 0 }

// Urgent reports whether copies will soon be refused, or are.
func (s Space) Urgent() bool { return s.Free < s.votes+urgentFiles*s.FileSize }

// Stuck reports whether even a Repair would be refused.
func (s Space) Stuck() bool { return s.Free < s.votes+repairFiles*s.FileSize }

func (s Space) refusal(purpose Purpose) error {
	kept, whom := s.votes+ingestFiles*s.FileSize, "votes and repairs"
	if purpose == Repair {
		kept, whom = s.votes+repairFiles*s.FileSize, "votes"
	}
	if s.Free >= kept {
		return nil
	}
	return fmt.Errorf("%w: %s is left %s, and the last %s is kept for %s; a segment is given up only once it is held elsewhere",
		ErrNoRoom, humanize.IBytes(uint64(s.Free)), s.limit, humanize.IBytes(uint64(kept)), whom)
}

// Space returns the latest measurement, which is at most half a second old.
func (l *Log) Space() Space {
	l.mu.Lock()
	defer l.mu.Unlock()
	space := l.space
	if since := l.writingSince.Load(); since != nil {
		space.Writing = time.Since(*since)
	}
	return space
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
	total, free, err := disk.Space(l.options.Data)
	s := Space{Used: l.otherFiles(), Free: free, limit: "on its file system", FileSize: l.fileSize}
	if err != nil {
		s.limit = fmt.Sprintf("as far as is known (%v)", err)
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	s.Closed = make(map[uint32]int64, len(l.files))
	open := l.firstOpen()
	for number, size := range l.files {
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
	l.space = s
	return s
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
