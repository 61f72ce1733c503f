package store

import (
	"cmp"
	"time"

	"lockstep/internal/minheap"
	"lockstep/internal/outcome"
	"lockstep/internal/span"
	"lockstep/internal/timeline"
)

// turn is an open slot's place in the queue for one site's bytes.
type turn struct {
	t     *track
	slot  timeline.Slot
	from  *peer
	began time.Time // the slot did, roughly, by this host's clock
	rank  uint64    // among channels
}

// turns is a heap with the newest slots on top, and each open run in it at most once. An edge needs
// a whole window. The newest slots stay in it longest, and the oldest may leave before their turn.
type turns = minheap.Heap[turn]

func (a turn) Before(b turn) bool {
	return cmp.Or(b.began.Compare(a.began), cmp.Compare(a.rank, b.rank)) < 0
}

// takeTurn reports whether a run may fetch in the catch-up lane now. If not, it is stepped when it may.
func (t *track) takeTurn(r *span.Span[run], from *peer) bool {
	ch, f := t.ch, &t.ch.s.fetches
	if f.called == from {
		return true
	}
	if !r.Val.queued.Has(from.site) {
		// When both other sites fetch from one, they start at opposite ends, so that few slots go twice.
		rank := ch.id
		if ch.s.site == (from.site+1)%outcome.Sites {
			rank = ^rank
		}
		r.Val.queued = r.Val.queued.With(from.site)
		f.waiting[from.site].Push(turn{t, r.From, from, ch.cfg.Start(r.From).Add(-ch.clock.Offset.Round(ch.segment)), rank})
	}
	return false
}

// callTurns steps the runs that are next in line. One that no longer needs the bytes fetches nothing.
func (s *Store) callTurns() {
	f := &s.fetches
	for site := range f.waiting {
		for queue := &f.waiting[site]; len(*queue) > 0; {
			next := (*queue)[0]
			r := next.t.open.At(next.slot)
			if r != nil && !f.hasRoom(catchUpLane, next.from) {
				break
			}
			if queue.Pop(); r == nil {
				continue
			}
			r.Val.queued &^= outcome.SiteSet(0).With(next.from.site)
			if next.t.ch.active() {
				f.called = next.from
				next.t.step(r)
				f.called = nil
			}
		}
	}
}
