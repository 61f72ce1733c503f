// Package blob keeps named, immutable byte strings: in a folder, in an S3 bucket, or, for reading
// only, behind another region's packager. It knows nothing of what they hold.
package blob

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"time"

	"lockstep/internal/plan/config"
)

// Errors that every Store reports alike. Any other error means that the answer is not known.
var (
	ErrNotFound = errors.New("no such object")
	ErrExists   = errors.New("the object exists")
)

// ErrUnreadable marks an object that the disk will not give out, though it may yet be whole. That is a
// reason to write it again from a good copy, and never proof that it is lost.
var ErrUnreadable = errors.New("the disk cannot read it")

// MaxList is the most keys that one List returns.
const MaxList = 1000

// Reader is the reading half of a Store. It is safe for concurrent use.
type Reader interface {
	// Get streams up to length bytes from offset: fewer, or none, if the object ends before.
	Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error)

	// List returns, in byte order, the first keys below the folder dir that sort after the key
	// after. It returns fewer than limit only if there are no more.
	List(ctx context.Context, dir, after string, limit int) ([]string, error)
}

// Store holds objects. An object appears whole or not at all, whenever its writer is killed.
type Store interface {
	Reader

	// Put makes an object of size bytes durable, or returns ErrExists and changes nothing.
	Put(ctx context.Context, key string, size int64, body io.Reader) error

	// Replace is Put over whatever is there. Recordings are replaced only to repair them.
	Replace(ctx context.Context, key string, size int64, body io.Reader) error

	// Settle makes durable an object that is visible, but whose writer may have died before its
	// Put returned.
	Settle(ctx context.Context, key string) error

	// Delete removes an object. A missing one is no error.
	Delete(ctx context.Context, key string) error

	// Sweep removes what killed writers left behind, and reports whatever else keeps space from being freed.
	Sweep(ctx context.Context) error
}

// Open returns the store in one folder or bucket. It does no I/O, so it works while the store is down.
func Open(archive config.Archive) (Store, error) {
	if archive.S3 == nil {
		return Abandoning(NewFolder(archive.Dir)), nil
	}
	bucket, err := NewS3(*archive.S3)
	if err != nil {
		return nil, err
	}
	return readingBack{bucket}, nil
}

// wholeReader is a Reader that has a cheaper way than a stream to bytes which are all wanted at once.
type wholeReader interface {
	readWhole(ctx context.Context, key string, offset, length int64) ([]byte, error)
}

// Read returns up to length bytes from offset.
func Read(ctx context.Context, r Reader, key string, offset, length int64) ([]byte, error) {
	if whole, ok := r.(wholeReader); ok {
		return whole.readWhole(ctx, key, offset, length)
	}
	body, err := r.Get(ctx, key, offset, length)
	if err != nil {
		return nil, err
	}
	defer func() { _ = body.Close() }()
	return io.ReadAll(io.LimitReader(body, length))
}

// WriteTimeout is how long a small object may take to write.
const WriteTimeout = time.Minute

// PutFunc is a Store's Put or Replace.
type PutFunc func(ctx context.Context, key string, size int64, body io.Reader) error

// Write stores a small object.
func Write(ctx context.Context, put PutFunc, key string, b []byte) error {
	ctx, cancel := context.WithTimeout(ctx, WriteTimeout)
	defer cancel()
	return put(ctx, key, int64(len(b)), bytes.NewReader(b))
}

// checkKey keeps a key inside its store and away from the folder's own hidden files.
func checkKey(key string) error {
	if !fs.ValidPath(key) || strings.HasPrefix(key, ".") {
		return fmt.Errorf("%q is not an object's name", key)
	}
	return nil
}
