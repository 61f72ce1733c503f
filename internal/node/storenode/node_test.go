package storenode

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/store"
	"lockstep/internal/store/medialog"
)

func TestAReadFollowsACopyThatIsMovedMeanwhile(t *testing.T) {
	in := func(file uint32) store.Copy { return store.Copy{At: store.Location{First: file, File: file}} }
	const deleted, good, damaged = 1, 2, 3
	read := func(c store.Copy) error {
		if c != in(good) {
			return medialog.ErrCorrupt
		}
		return nil
	}
	for name, c := range map[string]struct {
		now                 uint32
		held, served, isBad bool
	}{
		"moved":              {now: good, held: true, served: true},
		"moved, and damaged": {now: damaged, held: true, isBad: true},
		"lost in place":      {now: deleted, held: true, isBad: true},
		"freed":              {},
	} {
		last, isBad, err := follow(in(deleted), read, func() (store.Copy, bool) { return in(c.now), c.held })
		if (err == nil) != c.served || isBad != c.isBad || c.held && last != in(c.now) {
			t.Errorf("%s: %v at %v; bad: %v", name, err, last.At, isBad)
		}
	}
}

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
