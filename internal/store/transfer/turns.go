package transfer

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
	t        *Track
	slot     timeline.Slot
	from     *health.Peer
	place    int64
	rank     uint64 // among channels
	priority int
}

// turns has each open range in it at most once.
type turns = minheap.Heap[turn]

func (a turn) Before(b turn) bool {
	return cmp.Or(cmp.Compare(b.priority, a.priority), cmp.Compare(a.place, b.place), cmp.Compare(a.rank, b.rank)) < 0
}

// takeTurn reports whether a range may fetch in a class now. If not, it is stepped when it may.
func (t *Track) takeTurn(r *slots.Span, l policy.FetchClass, from *health.Peer) bool {
	ch, s := t.ch, t.ch.scheduler
	queue := &s.waiting[l][from.Site]
	if s.called == queue {
		return true
	}
	if r.Val.Queued[l].Has(from.Site) {
		return false
	}
	// The backlog goes oldest first, by this host's clock. The first window after a pause goes newest first,
	// since its oldest slots may leave it before their turn, and then come the slots after it.
	// Slots that start at about the same time share a place, whatever their channels' epochs, so that rank orders them.
	start := ch.Cfg.Start(r.From).Add(-ch.Source.Offset.Round(ch.Segment)).Truncate(ch.Cfg.Duration())
	next := turn{t, r.From, from, start.UnixMilli(), ch.ID, ch.Cfg.Priority}
	if l == policy.CatchUpFetch && ch.Late(r.From) > ch.Clock.RanSince(from.LiveSince) {
		next.place = -next.place
	}
	if l == policy.CatchUpFetch && t.IsLead() {
		next.place += math.MinInt64 / 2 // it is small, and a short window needs two rounds of its decisions
	}
	// When both other sites fetch from one, they start at opposite ends, so that few slots go twice.
	if ch.Site == (from.Site+1)%outcome.Sites {
		next.rank = ^next.rank
	}
	r.Val.Queued[l] = r.Val.Queued[l].With(from.Site)
	queue.Push(next)
	return false
}

// CallTurns steps the ranges that are next in line. One that no longer needs the bytes fetches nothing.
func (s *Scheduler) CallTurns(step func(*slots.Track, *slots.Span)) {
	for l := range policy.FetchClasses {
		for site := range s.waiting[l] {
			s.callQueue(l, &s.waiting[l][site], step)
		}
	}
}

func (s *Scheduler) callQueue(l policy.FetchClass, queue *turns, step func(*slots.Track, *slots.Span)) {
	for len(*queue) > 0 {
		next := (*queue)[0]
		r := next.t.Open().At(next.slot)
		if r != nil && !s.HasRoom(l, next.from) {
			return
		}
		if queue.Pop(); r == nil {
			continue
		}
		r.Val.Queued[l] = r.Val.Queued[l].Without(next.from.Site)
		if next.t.ch.Active() {
			s.called = queue
			step(next.t.Track, r)
			s.called = nil
		}
	}
}
