package store

import (
	"slices"
	"time"

	"lockstep/internal/config"
	"lockstep/internal/timeline"
	"lockstep/internal/wire"
)

const (
	maxLease = 2 * time.Second
	// leaseMargin ends a lease before its slot does, since a last frame starts early and inputs jitter.
	leaseMargin = 150 * time.Millisecond
)

// lease is a promise to cast no vote at or above a slot until a time.
type lease struct {
	from  timeline.Slot
	until time.Duration
}

func (ch *channel) leased(n timeline.Slot) bool {
	return slices.ContainsFunc(ch.leases, func(l lease) bool { return l.from <= n && ch.s.now.Mono < l.until })
}

func (ch *channel) hearQuestion(p *peer, q wire.Question) {
	q.For = ""
	ch.answer(p, q)
	if !q.Relay {
		return
	}
	q.For = p.name
	var asked []*peer
	for _, seat := range ch.seats {
		for _, other := range seat.peers {
			if seat.to > ch.floor.Below && ch.s.live(other) && !slices.Contains(asked, other) {
				asked = append(asked, other)
				ch.tell(other, &q)
			}
		}
	}
}

// answer says how far this store has voted. Slots that it may have forgotten count as voted on.
func (ch *channel) answer(p *peer, q wire.Question) {
	a := wire.Answer{Question: q, Store: ch.s.name}
	unknown := ch.floor.Below
	for _, seat := range ch.seats {
		if !seat.mine {
			continue
		}
		switch a.Until = seat.to; {
		case ch.granted(seat.from, seat.to):
		case ch.s.history.Now.Incarnation > 0:
			unknown = max(unknown, seat.to)
		default:
			a.Unadmitted = true
		}
	}
	if !ch.s.started() || !ch.hasSeat() || unknown == config.Forever {
		return
	}
	for _, grant := range ch.grants {
		if grant.Val > grant.From {
			unknown = max(unknown, grant.Val)
		}
	}
	a.Clear = make([]timeline.Slot, len(ch.tracks))
	for i, t := range ch.tracks {
		a.Clear[i] = max(unknown, t.clear)
		r := t.open.At(q.Next)
		if q.Next >= unknown && a.Clear[i]-ch.s.cluster.Window <= q.Next && t.ledger.At(q.Next) == nil && (r == nil || !r.Val.Mine().Voted) {
			a.Holes |= 1 << i
		}
	}
	margin := min(leaseMargin, ch.segment/4)
	a.Slot = ch.slotAt(ch.now() + margin)
	for i := range a.Leases {
		if n := a.Slot + int64(i); q.Lease && !ch.mayHaveJumped() {
			a.Leases[i] = ch.lease(n, min(-ch.late(n)-margin, ch.segment, maxLease))
		}
	}
	ch.tell(p, &a)
}

// lease promises no vote from slot n on, unless one may be due. So a site whose clock is behind
// holds a slot up by one lease at most.
func (ch *channel) lease(n timeline.Slot, d time.Duration) time.Duration {
	for _, t := range ch.tracks {
		if d <= 0 || t.reach(func(*run) bool { return true }) > n {
			return 0
		}
	}
	now, until := ch.s.now.Mono, ch.s.now.Mono+d
	ch.leases = slices.DeleteFunc(ch.leases, func(l lease) bool {
		if l.from == n {
			until = max(until, l.until)
		}
		return l.from == n || l.until <= now
	})
	ch.leases = append(ch.leases, lease{n, until})
	return d
}
