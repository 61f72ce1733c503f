package storenode

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/base/buffers"
	"lockstep/internal/media/timeline"
	"lockstep/internal/store"
	"lockstep/internal/store/medialog"
	"lockstep/internal/store/policy"
)

// movesAtOnce lets small copies share a sync.
const movesAtOnce = 32

// maxScrubsOwed bounds how many batches are put off, should the ticks keep missing a short lull.
const maxScrubsOwed = 8

// keepDisk does the disk's own work until ctx ends. That ranks below all other, and rests while the
// disk is behind with ingest.
func (v *voter) keepDisk(ctx context.Context) {
	var workers sync.WaitGroup
	workers.Go(func() { v.keepScrubbing(ctx) })
	workers.Go(func() {
		timeline.Every(ctx, policy.MoveEvery, func() {
			l, batch := v.background((*store.Store).ToMove)
			var moves errgroup.Group
			moves.SetLimit(movesAtOnce)
			for _, held := range batch {
				moves.Go(func() error { return l.move(held) })
			}
			if err := moves.Wait(); err != nil {
				v.node.complaints.Add("a copy could not be moved out of an old media file", "error", err)
			}
		})
	})
	workers.Go(func() {
		timeline.Every(ctx, policy.Chores, func() {
			var reserve int64
			v.current().read(func(core *store.Store, _ timeline.Instant) { reserve = core.ReservedRoom() })
			v.node.media.SetReserve(reserve)
		})
	})
	workers.Go(func() { v.keepSalvaging(ctx) })
	workers.Wait()
}

// keepScrubbing reads a batch for each policy.ScrubEvery, but puts them off while live segments are being decided.
func (v *voter) keepScrubbing(ctx context.Context) {
	paidUntil := timeline.Mono()
	timeline.Every(ctx, policy.ScrubEvery, func() {
		now := timeline.Mono()
		paidUntil = max(paidUntil, now-maxScrubsOwed*policy.ScrubEvery)
		owed := int((now - paidUntil) / policy.ScrubEvery) // by the clock, since ticks are dropped while it reads
		if owed < maxScrubsOwed && !v.node.lineup.Load().inLull(time.Now()) {
			return
		}
		paidUntil += time.Duration(owed) * policy.ScrubEvery
		for ; owed > 0; owed-- {
			l, batch := v.background((*store.Store).ToScrub)
			for some := range slices.Chunk(batch, policy.ScrubCopies) {
				for _, held := range l.withoutIntact(some) {
					if ctx.Err() == nil {
						l.scrub(held)
					}
				}
			}
		}
	})
}

// inLull is always true for a store with no burst, so that work which could wait goes on evenly.
func (l *lineup) inLull(now time.Time) bool { return l.inBurst == nil || l.inBurst.UntilLull(now) == 0 }

// background asks the core for the next copies to work on, unless the disk is behind.
func (v *voter) background(next func(*store.Store, timeline.Instant) []store.Held) (l *incarnation, batch []store.Held) {
	if l = v.current(); !v.node.media.Behind() {
		_ = l.do(func(core *store.Store, now timeline.Instant) error { batch = next(core, now); return nil })
	}
	return l, batch
}

// withoutIntact checks the small copies that can share reads, and returns the rest of a batch, with any that have failed.
func (l *incarnation) withoutIntact(batch []store.Held) (rest []store.Held) {
	var small []store.Held
	var wanted []medialog.Wanted
	for _, held := range batch {
		if held.Suspect || held.Size > store.SmallSegment {
			rest = append(rest, held)
		} else {
			small, wanted = append(small, held), append(wanted, medialog.Wanted{At: held.At, Value: held.Value, Into: buffers.Get(int(held.Size))})
		}
	}
	l.node.media.CheckTogether(wanted)
	for i, w := range wanted {
		if buffers.Put(w.Into); w.Filled {
			l.node.metrics.scrubbed.Add(float64(w.Value.Size))
		} else {
			rest = append(rest, small[i])
		}
	}
	return rest
}

// scrub goes to the disk even for a recent copy, which a read would be served from memory.
func (l *incarnation) scrub(held store.Held) {
	segment := buffers.Get(int(held.Size))
	defer buffers.Put(segment)
	l.node.metrics.scrubbed.Add(float64(held.Size))
	switch err := l.check(segment, held); {
	case !held.Suspect:
	case err == nil:
		l.tell(func(core *store.Store, now timeline.Instant) { core.Intact(held, now) })
	case errors.Is(err, medialog.ErrGarbled):
		l.tell(func(core *store.Store, now timeline.Instant) { core.Garbled(held, now) })
	}
}

// check fills segment from the device, and tells the core if that fails.
func (l *incarnation) check(segment []byte, held store.Held) error {
	err := l.node.media.Check(segment, held.At, held.Value)
	if errors.Is(err, medialog.ErrCorrupt) && !held.Suspect {
		isNews := false
		l.tell(func(core *store.Store, now timeline.Instant) { isNews = core.Unreadable(held, now) })
		if isNews {
			l.node.complaints.Add("found a copy that cannot be read; fetching it again", "slot", held.Slot, "error", err)
		}
	}
	return err
}

// move appends a copy to the media log again.
func (l *incarnation) move(held store.Held) error {
	segment := buffers.Get(int(held.Size))
	defer buffers.Put(segment)
	if err := l.check(segment, held); err != nil {
		return err
	}
	c, err := l.node.media.Begin(medialog.Move)
	if err != nil {
		return err
	}
	defer c.Close()
	if err := c.Append(segment); err != nil {
		return err
	}
	to, err := c.Commit()
	if err == nil {
		l.tell(func(core *store.Store, now timeline.Instant) { core.Moved(held, to, now) })
	}
	return err
}
