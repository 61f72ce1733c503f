package storenode

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/store"
)

// What the core has been told takes effect with its next flush, which starts a write or sends what needs none.
// Whoever brings a batch of news flushes at its end, on the same goroutine. So the batch shares one write, and no thread is woken
// for it. Single pieces of news are left to keepTime, which spaces its flushes so that those gather too.

// flush ends a batch. The caller holds the lock.
func (l *incarnation) flush(now timeline.Instant) {
	if l.endArrivals(now); l.ctx.Err() == nil && l.core.NeedsFlush() {
		l.core.Flush(now)
	}
}

// flushNow is flush for a caller without the lock.
func (l *incarnation) flushNow() {
	l.read(func(_ *store.Store, now timeline.Instant) { l.flush(now) })
}

// flushSoon follows a single piece of news. The caller holds the lock.
func (l *incarnation) flushSoon() {
	if l.batches.Load() == 0 && l.core.NeedsFlush() {
		wake(l.unflushed)
	}
}

// inOneFlush makes one batch of all that work tells the core. Others' news waits for its end too, or for the next tick.
func (v *voter) inOneFlush(work func()) {
	v.batches.Add(1)
	work()
	v.batches.Add(-1)
	v.current().flushNow()
}
