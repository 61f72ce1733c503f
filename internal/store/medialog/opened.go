package medialog

import (
	"errors"
	"os"

	lru "github.com/hashicorp/golang-lru/v2"

	"lockstep/internal/base/disk"
)

const maxOpened = 128

// opened keeps the files that were read lately open, since opening one costs more than reading a
// small copy. Housekeeping empties it, so that a file that is gone is missed and its room is freed.
type opened struct {
	*lru.Cache[uint32, disk.Reader]
}

func newOpened() opened {
	files, _ := lru.NewWithEvict(maxOpened, func(_ uint32, f disk.Reader) { _ = f.Close() }) // fails only for a size below 1
	return opened{files}
}

type fileRead func(f disk.Reader, p []byte, offset int64) (int, error)

// readFile fills p from a file, by means of read.
func (l *Log) readFile(p []byte, file, offset uint32, read fileRead) error {
	if f, ok := l.opened.Get(file); ok {
		if _, err := read(f, p, int64(offset)); !errors.Is(err, os.ErrClosed) {
			return err
		}
	}
	f, err := l.options.Folder.Open(fileName(file))
	if err != nil {
		return err
	}
	_, err = read(f, p, int64(offset))
	if other, _ := l.opened.ContainsOrAdd(file, f); other {
		_ = f.Close() // only read
	}
	return err
}
