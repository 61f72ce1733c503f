package blob

import (
	"context"
	"errors"
	"io"
	"sync/atomic"

	"lockstep/internal/base/stack"
)

// maxAbandoned bounds the threads that a hung file system can keep.
const maxAbandoned = 256

var errHung = errors.New("the folder does not answer, and too many calls still wait for it")

// abandoning gives a Store whose calls cannot be interrupted, as on a hard NFS mount, the deadlines of
// its callers. A call that outlasts its context is left to finish alone.
type abandoning struct {
	inner     Store
	abandoned atomic.Int64
}

// Abandoning returns a Store whose calls return when their context ends, even if inner's do not.
func Abandoning(inner Store) Store { return &abandoning{inner: inner} }

// begin runs a call in the background, and counts it as abandoned from when ctx ends until it returns.
func (a *abandoning) begin(ctx context.Context, call func()) error {
	if a.abandoned.Load() >= maxAbandoned {
		return errHung
	}
	inTime := context.AfterFunc(ctx, func() { a.abandoned.Add(1) })
	go func() {
		stack.Grow()
		if call(); !inTime() {
			a.abandoned.Add(-1)
		}
	}()
	return nil
}

func await[T any](ctx context.Context, a *abandoning, call func() (T, error)) (none T, err error) {
	var (
		answer T
		failed = make(chan error, 1)
	)
	if err := a.begin(ctx, func() {
		var err error
		answer, err = call()
		failed <- err
	}); err != nil {
		return none, err
	}
	select {
	case err := <-failed:
		return answer, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

func (a *abandoning) do(ctx context.Context, call func() error) error {
	_, err := await(ctx, a, func() (struct{}, error) { return struct{}{}, call() })
	return err
}

// Get reads through a pipe, since each read of the file may hang as well as its opening.
func (a *abandoning) Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	opened := make(chan error, 1)
	out, in := io.Pipe()
	if err := a.begin(ctx, func() {
		defer context.AfterFunc(ctx, func() { in.CloseWithError(ctx.Err()) })()
		body, err := a.inner.Get(ctx, key, offset, length)
		if opened <- err; err != nil {
			return
		}
		defer func() { _ = body.Close() }()
		chunk := chunks.Get()
		defer chunks.Put(chunk)
		_, err = io.CopyBuffer(in, body, chunk[:])
		in.CloseWithError(err)
	}); err != nil {
		return nil, err
	}
	select {
	case err := <-opened:
		if err != nil {
			return nil, err
		}
		return out, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (a *abandoning) readWhole(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	return await(ctx, a, func() ([]byte, error) { return Read(ctx, a.inner, key, offset, length) })
}

func (a *abandoning) List(ctx context.Context, dir, after string, limit int) ([]string, error) {
	return await(ctx, a, func() ([]string, error) { return a.inner.List(ctx, dir, after, limit) })
}

func (a *abandoning) Put(ctx context.Context, key string, size int64, body io.Reader) error {
	return a.do(ctx, func() error { return a.inner.Put(ctx, key, size, body) })
}

func (a *abandoning) Replace(ctx context.Context, key string, size int64, body io.Reader) error {
	return a.do(ctx, func() error { return a.inner.Replace(ctx, key, size, body) })
}

func (a *abandoning) Settle(ctx context.Context, key string) error {
	return a.do(ctx, func() error { return a.inner.Settle(ctx, key) })
}

func (a *abandoning) Delete(ctx context.Context, key string) error {
	return a.do(ctx, func() error { return a.inner.Delete(ctx, key) })
}

func (a *abandoning) Sweep(ctx context.Context) error {
	return a.do(ctx, func() error { return a.inner.Sweep(ctx) })
}
