package storenode

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStoreStopsThoughItsDiskHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		back := make(chan struct{})
		time.AfterFunc(time.Hour, func() { close(back) })
		if err := untilStopped(ctx, func() error { <-back; return nil }); err == nil || ctx.Err() == nil {
			t.Errorf("it ended with %v, and its context with %v", err, ctx.Err())
		}
		<-back
	})
}
