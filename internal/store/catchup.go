package store

import (
	"cmp"
	"math"

	"lockstep/internal/base/minheap"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// turn is an open slot's place in a class's queue for one site's bytes.
type turn struct {
	t     *track
	slot  timeline.Slot
	from  *health.Peer
	place int64
	rank  uint64 // among channels
}

// turns has each open range in it at most once.
type turns = minheap.Heap[turn]

func (a turn) Before(b turn) bool {
	return cmp.Or(cmp.Compare(a.place, b.place), cmp.Compare(a.rank, b.rank)) < 0
}

// takeTurn reports whether a range may fetch in a class now. If not, it is stepped when it may.
func (t *track) takeTurn(r *slots.Span, l policy.FetchClass, from *health.Peer) bool {
	ch, f := t.ch, &t.ch.s.fetches
	queue := &f.waiting[l][from.Site]
	if f.called == queue {
		return true
	}
	if r.Val.Queued[l].Has(from.Site) {
		return false
	}
	// The backlog goes oldest first, by this host's clock. The first window after a pause goes newest first,
	// since its oldest slots may leave it before their turn, and then come the slots after it.
	next := turn{t, r.From, from, ch.Cfg.Start(r.From).Add(-ch.Source.Offset.Round(ch.Segment)).UnixMilli(), ch.ID}
	if l == policy.CatchUpFetch && ch.Late(r.From) > ch.Clock.RanSince(from.LiveSince) {
		next.place = -next.place
	}
	if l == policy.CatchUpFetch && t.IsLead() {
		next.place += math.MinInt64 / 2 // it is small, and a short window needs two rounds of its decisions
	}
	// When both other sites fetch from one, they start at opposite ends, so that few slots go twice.
	if ch.s.site == (from.Site+1)%outcome.Sites {
		next.rank = ^next.rank
	}
	r.Val.Queued[l] = r.Val.Queued[l].With(from.Site)
	queue.Push(next)
	return false
}

// callTurns steps the ranges that are next in line. One that no longer needs the bytes fetches nothing.
func (s *Store) callTurns() {
	f := &s.fetches
	for l := range policy.FetchClasses {
		for site := range f.waiting[l] {
			s.callQueue(l, &f.waiting[l][site])
		}
	}
}

func (s *Store) callQueue(l policy.FetchClass, queue *turns) {
	f := &s.fetches
	for len(*queue) > 0 {
		next := (*queue)[0]
		r := next.t.Open().At(next.slot)
		if r != nil && !s.hasRoom(l, next.from) {
			return
		}
		if queue.Pop(); r == nil {
			continue
		}
		r.Val.Queued[l] &^= outcome.SiteSet(0).With(next.from.Site)
		if next.t.ch.Active() {
			f.called = queue
			next.t.step(r)
			f.called = nil
		}
	}
}
