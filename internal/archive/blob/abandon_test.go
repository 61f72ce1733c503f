package blob

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

// hung is a Store whose reads wait until they are let go, whatever their deadline.
type hung struct {
	Store
	letGo chan struct{}
}

func (h hung) Get(context.Context, string, int64, int64) (io.ReadCloser, error) { return h, nil }
func (h hung) Close() error                                                     { return nil }

func (h hung) Read([]byte) (int, error) {
	<-h.letGo
	return 0, io.EOF
}

func TestHungCallsEndAtTheirDeadlineAndOnlySoManyAreLeftWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inner := hung{letGo: make(chan struct{})}
		store := Abandoning(inner)
		read := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer synctest.Wait()
			defer cancel()
			_, err := Read(ctx, store, "a", 0, 1)
			return err
		}
		for range maxAbandoned {
			if err := read(); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatal(err)
			}
		}
		if err := read(); !errors.Is(err, errHung) {
			t.Errorf("one more gave %v", err)
		}
		close(inner.letGo)
		if synctest.Wait(); read() != nil {
			t.Error("it did not recover")
		}
	})
}
