package health

import (
	"slices"
	"time"

	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

// A store that stays further behind than its peers stands aside: it goes last in its channels' orders. So routes go round it, or
// with a site away have it receive. A receiver needs none of its encoder's copies, and a slot waits for it once, where it waits twice for a sender.
//
// Invariant: only the store itself says for which slots, and in good time. So all three sites turn at one slot.

// ReviewAside is called at each tick, and reports whether the store has begun to stand aside. If all are behind, none does.
func (s *Self) ReviewAside(peers *Roster) (began bool) {
	c, aside := s.clock, &s.Aside
	at := func(from time.Duration) int64 { return c.Now.Wall.Add(from).UnixMilli() }
	isOver := func(limit, times time.Duration) bool {
		steady := c.steadilyBehind()
		return steady > limit && steady > limit+times*peers.usualBehind()
	}
	switch {
	case aside.Covers(at(policy.AsideLead)):
		if isOver(policy.StaysAside, 1) { // it still stalls, though it has less to do
			aside.Until = max(aside.Until, at(policy.AsideLead+policy.FirstSuspicion))
		}
	case aside.Covers(at(0)): // it is too late to go on without a break
	case isOver(policy.StandsAside, 2):
		s.asides.Impose(c.Now.Mono, policy.FirstSuspicion)
		*aside = wire.Aside{From: at(policy.AsideLead), Until: at(policy.AsideLead + s.asides.length)}
		return true
	case aside.Until <= at(-policy.PresumedDown), aside.From > at(policy.PresumedDown): // its slots are long decided, or the clock has gone back
		*aside = wire.Aside{}
	}
	return false
}

// steadilyBehind is Behind for most of policy.BehindMemory, which one stall does not raise.
func (c *Clock) steadilyBehind() time.Duration {
	longest := c.currentWaits().longest
	slices.Sort(longest[:])
	return longest[waitPeriods/2]
}

// usualBehind returns the median of how far the stores in reach are behind. One with a backlog can take on no more work,
// so it counts as longer than any wait, and so does having none in reach.
func (r *Roster) usualBehind() time.Duration {
	var all []time.Duration
	for _, p := range r.all {
		switch {
		case !p.IsStore || !p.Live():
		case p.BacklogTime > 0:
			all = append(all, -Never)
		default:
			all = append(all, p.Behind)
		}
	}
	if len(all) == 0 {
		return -Never
	}
	slices.Sort(all)
	return all[len(all)/2]
}
