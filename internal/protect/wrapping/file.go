package wrapping

import (
	"sync"
	"time"

	"lockstep/internal/protocol/presentation"
)

// rereadAfter is how soon a running node notices that an operator has put the right file in place.
const rereadAfter = 2 * time.Second

// File is a host's wrapping key, as its credentials folder has it now. It is safe for concurrent use.
type File struct {
	dir string

	mu     sync.Mutex
	readAt time.Time
	key    *Key
	err    error
}

// In returns the wrapping key of a credentials folder. It reads nothing until the key is needed.
func In(dir string) *File { return &File{dir: dir} }

// Key returns the wrapping key, or says why there is none.
func (f *File) Key() (*Key, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.readAt) >= rereadAfter {
		f.key, f.err = Load(f.dir)
		f.readAt = time.Now()
	}
	return f.key, f.err
}

// Unwrap is Key.Unwrap.
func (f *File) Unwrap(k *presentation.Key) (ContentKey, error) {
	w, err := f.Key()
	if err != nil {
		return ContentKey{}, err
	}
	return w.Unwrap(k)
}

// IDIn names the wrapping key in a credentials folder, or is 0 if there is none.
func IDIn(dir string) uint64 {
	key, err := Load(dir)
	if err != nil {
		return 0
	}
	return key.ID()
}
