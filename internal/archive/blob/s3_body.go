package blob

import (
	"bytes"
	"fmt"
	"io"
	"sync"

	"lockstep/internal/base/buffers"
)

// heldBody is a request's body in pooled memory. net/http may go on reading a body after its request has been answered
// or cancelled. It then finds the end, and never the bytes of the memory's next user.
type heldBody struct {
	bytes []byte

	mu     sync.Mutex
	reader bytes.Reader
}

// hold reads all of a body. The caller must release it.
func hold(body io.Reader, size int64) (*heldBody, error) {
	held := &heldBody{bytes: buffers.Get(int(size))}
	_, err := io.ReadFull(body, held.bytes)
	if err != nil {
		return nil, fmt.Errorf("reading an object of %d bytes: %w", size, err)
	}
	held.reader.Reset(held.bytes)
	return held, nil
}

func (b *heldBody) Read(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.reader.Read(p)
}

// Seek lets the S3 library retry.
func (b *heldBody) Seek(offset int64, whence int) (int64, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.reader.Seek(offset, whence)
}

func (b *heldBody) release() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.reader.Reset(nil)
	buffers.Put(b.bytes)
	b.bytes = nil
}
