package medialog

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/dustin/go-humanize"

	"lockstep/internal/disk"
)

// ErrNoRoom means that a copy was refused because the disk is nearly full.
var ErrNoRoom = errors.New("the store's disk is nearly full")

// Room is kept in this order, from the very end of the disk: for votes, for repairs, and for
// new copies to go on while the core frees what it can. The last two are counted in files.
const (
	minVotesRoom = 128 * mib
	repairFiles  = 1
	ingestFiles  = 3
	fillingFiles = 8
)

// Space is how full the disk is, in bytes.
type Space struct {
	Used int64 // by the data folder
	Free int64 // before the file system or MaxDisk, whichever comes first

	limit       string // which of the two
	votes, file int64
}

// Filling reports whether the core should free all that it safely can. That is so well before any
// copy is refused.
func (s Space) Filling() bool { return s.Free < s.votes+fillingFiles*s.file }

func (s Space) refusal(purpose Purpose) error {
	kept, whom := s.votes+ingestFiles*s.file, "votes and repairs"
	if purpose == Repair {
		kept, whom = s.votes+repairFiles*s.file, "votes"
	}
	if s.Free >= kept {
		return nil
	}
	return fmt.Errorf("%w: %s is left %s, and the last %s is kept for %s; segments are freed once two regions have archived them",
		ErrNoRoom, humanize.IBytes(uint64(s.Free)), s.limit, humanize.IBytes(uint64(kept)), whom)
}

// Space returns the latest measurement, which is at most half a second old.
func (l *Log) Space() Space {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.space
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
	s := Space{Used: l.otherFiles(), Free: free, limit: "on its file system", file: l.fileSize}
	if err != nil {
		s.limit = fmt.Sprintf("as far as is known (%v)", err)
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	for _, size := range l.files {
		s.Used += size
	}
	if limit := l.options.MaxDisk; limit > 0 {
		total = min(total, limit)
		if limit-s.Used < s.Free {
			s.Free, s.limit = max(limit-s.Used, 0), "of its max_disk of "+humanize.IBytes(uint64(limit))
		}
	}
	s.votes = min(max(minVotesRoom, l.fileSize), total/16)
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
