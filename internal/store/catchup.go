package store

import (
	"cmp"
	"math"

	"lockstep/internal/base/minheap"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// turn is an open slot's place in a class's queue for one site's bytes.
type turn struct {
	t     *track
	slot  timeline.Slot
	from  *peer
	place int64
	rank  uint64 // among channels
}

// turns has each open range in it at most once.
type turns = minheap.Heap[turn]

func (a turn) Before(b turn) bool {
	return cmp.Or(cmp.Compare(a.place, b.place), cmp.Compare(a.rank, b.rank)) < 0
}

// takeTurn reports whether a range may fetch in a class now. If not, it is stepped when it may.
func (t *track) takeTurn(r *openSpan, l fetchClass, from *peer) bool {
	ch, f := t.ch, &t.ch.s.fetches
	queue := &f.waiting[l][from.site]
	if f.called == queue {
		return true
	}
	if r.Val.queued[l].Has(from.site) {
		return false
	}
	// The backlog goes oldest first, by this host's clock. The first window after a pause goes newest first,
	// since its oldest slots may leave it before their turn, and then come the slots after it.
	next := turn{t, r.From, from, ch.cfg.Start(r.From).Add(-ch.clock.Offset.Round(ch.segment)).UnixMilli(), ch.id}
	if l == catchUpFetch && ch.late(r.From) > ch.s.ranSince(from.liveSince) {
		next.place = -next.place
	}
	if l == catchUpFetch && t == ch.lead() {
		next.place += math.MinInt64 / 2 // it is small, and a short window needs two rounds of its decisions
	}
	// When both other sites fetch from one, they start at opposite ends, so that few slots go twice.
	if ch.s.site == (from.site+1)%outcome.Sites {
		next.rank = ^next.rank
	}
	r.Val.queued[l] = r.Val.queued[l].With(from.site)
	queue.Push(next)
	return false
}

// callTurns steps the ranges that are next in line. One that no longer needs the bytes fetches nothing.
func (s *Store) callTurns() {
	f := &s.fetches
	for l := range fetchClasses {
		for site := range f.waiting[l] {
			s.callQueue(l, &f.waiting[l][site])
		}
	}
}

func (s *Store) callQueue(l fetchClass, queue *turns) {
	f := &s.fetches
	for len(*queue) > 0 {
		next := (*queue)[0]
		r := next.t.open.At(next.slot)
		if r != nil && !s.hasRoom(l, next.from) {
			return
		}
		if queue.Pop(); r == nil {
			continue
		}
		r.Val.queued[l] &^= outcome.SiteSet(0).With(next.from.site)
		if next.t.ch.active() {
			f.called = queue
			next.t.step(r)
			f.called = nil
		}
	}
}
