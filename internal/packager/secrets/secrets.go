// Package secrets follows the files that list the secrets which CDNs must show.
package secrets

import (
	"bytes"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Header is where a request shows its secret.
const Header = "Lockstep-CDN-Secret"

// RereadEvery is how often the host should call Read.
const RereadEvery = time.Second

// keptFor is through how many failed reads in a row a file's secrets last. That covers a file that is being replaced.
const keptFor = 10

const maxFileBytes = 16 << 10

// ErrWrong says that a request showed none of a file's secrets.
var ErrWrong = errors.New("this output needs the header Lockstep-CDN-Secret, with one of its secrets")

// Files is the secrets of some files. The zero value knows none. It is safe for concurrent use, and Check takes no lock.
type Files struct {
	reading sync.Mutex
	byPath  atomic.Pointer[map[string]file]
}

type file struct {
	// valid is the secrets of the last two reads, so that one which catches the file half written refuses nobody.
	valid, latest [][]byte
	wasRead       bool
	trouble       error // with the last attempt
	failures      int   // in a row
}

func (f *Files) known() map[string]file {
	if files := f.byPath.Load(); files != nil {
		return *files
	}
	return nil
}

// Read reads some files, and forgets any other. One that cannot be read soon loses its secrets, since they may have been taken out of it.
func (f *Files) Read(paths []string) {
	f.reading.Lock()
	defer f.reading.Unlock()
	next := map[string]file{}
	for _, path := range paths {
		state := f.known()[path]
		secrets, err := readFile(path)
		if err == nil {
			state = file{valid: slices.Concat(secrets, state.latest), latest: secrets, wasRead: true}
		}
		if err != nil && !isOutOfResources(err) {
			state.failures++
		}
		if state.failures > keptFor {
			state = file{}
		}
		state.trouble = err
		next[path] = state
	}
	f.byPath.Store(&next)
}

// isOutOfResources is true of an error that says nothing of the file, and that a crowd of viewers can cause.
func isOutOfResources(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// ReadNew is Read if any of the files is new. Reads in quick succession could both catch a file half written.
func (f *Files) ReadNew(paths []string) {
	for _, path := range paths {
		if _, known := f.known()[path]; !known {
			f.Read(paths)
			return
		}
	}
}

func readFile(path string) (secrets [][]byte, err error) {
	source, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	text, err := io.ReadAll(io.LimitReader(source, maxFileBytes+1))
	if len(text) > maxFileBytes {
		return nil, fmt.Errorf("%s is over the limit of %d KiB", path, maxFileBytes>>10)
	}
	for line := range bytes.Lines(bytes.TrimPrefix(text, []byte("\ufeff"))) {
		secret := bytes.TrimSpace(line)
		if len(secret) > 0 && secret[0] != '#' {
			secrets = append(secrets, secret)
		}
	}
	return secrets, err
}

// First returns a file's first secret, or "" if this host has none there.
func First(path string) string {
	all, _ := readFile(path) // whoever is shown no secret says what is missing
	if len(all) == 0 {
		return ""
	}
	return string(all[0])
}

// Check returns nil if a file has the secret that was shown, and ErrWrong if not. Any other error says that it cannot be read.
func (f *Files) Check(path string, shown []byte) error {
	state := f.known()[path]
	if !state.wasRead {
		return os.ErrNotExist
	}
	for _, secret := range state.valid {
		if subtle.ConstantTimeCompare(secret, shown) == 1 {
			return nil
		}
	}
	return ErrWrong
}

// Troubles returns why some files could not be read last time, in order. It gives away no secret.
func (f *Files) Troubles() (troubles []string) {
	for _, state := range f.known() {
		if state.trouble != nil {
			troubles = append(troubles, state.trouble.Error())
		}
	}
	slices.Sort(troubles)
	return troubles
}
