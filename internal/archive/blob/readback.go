package blob

import (
	"bytes"
	"context"
	"fmt"
	"io"
)

// tailBytes is how much of an object's end is read back.
const tailBytes = 64

// readingBack is a Store whose word on a write is not taken: it reads the end of each object back. That
// finds a server that drops an object, cuts it, or keeps an upload's framing. Checksums cover the rest.
type readingBack struct{ Store }

func (r readingBack) Put(ctx context.Context, key string, size int64, body io.Reader) error {
	return r.write(ctx, r.Store.Put, key, size, body)
}

func (r readingBack) Replace(ctx context.Context, key string, size int64, body io.Reader) error {
	return r.write(ctx, r.Store.Replace, key, size, body)
}

func (r readingBack) write(ctx context.Context, put PutFunc, key string, size int64, body io.Reader) error {
	if size == 0 {
		return put(ctx, key, size, body) // its name says all
	}
	var sent bytes.Buffer
	offset := max(0, size-tailBytes)
	if err := put(ctx, key, size, io.MultiReader(io.LimitReader(body, offset), io.TeeReader(io.LimitReader(body, size-offset), &sent))); err != nil {
		return err
	}
	found, err := Read(ctx, r.Store, key, offset, tailBytes+1)
	if err != nil {
		// Not wrapped: "not found" here is a failed write.
		return fmt.Errorf("the server took %s, and it cannot be read back: %s", key, err.Error())
	}
	if !bytes.Equal(found, sent.Bytes()) {
		return fmt.Errorf("the server took %s, and gives other bytes back; it may not know aws-chunked uploads", key)
	}
	return nil
}
