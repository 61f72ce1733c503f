package health

import (
	"time"

	"lockstep/internal/store/policy"
)

// A store that is far behind is slow to say so, since that waits in the same queues as its votes. Its peers know at once.

// IsHeard is true even of a peer that is too far behind to count as live, or that finds this store so. p may be nil.
func (p *Peer) IsHeard() bool {
	return p != nil && p.clock.Since(p.HeardAt) < policy.EchoWithin+p.BacklogTime
}

// Lags reports whether a peer is heard, but is much further behind than this store: by its own word, or by how long it takes to answer.
func (p *Peer) Lags() bool {
	if !p.IsHeard() {
		return false
	}
	unanswered := p.clock.RanSince(p.HeardUs) - p.clock.Since(p.SentAt) - p.pace.best
	return max(p.Behind, unanswered) >= max(policy.Lagging, 2*p.clock.Behind())
}

// Holdup is how many of the channels that need a lagging peer are late.
type Holdup struct{ Late, Channels int }

// holdup is what the looks at one peer have found.
type holdup struct {
	Holdup
	looks int // that found it late and at work
}

// NoteHoldup takes one look's count. It returns true if the peer has just become one that Holdup names.
//
// A store that has stalled once is silent while its slots grow late, and has caught up soon after. A move would come too late
// for those slots. So only the looks count that find it late though it runs.
func (p *Peer) NoteHoldup(h Holdup) (isNews bool) {
	if h.Late == 0 || float64(h.Late) < policy.HoldupShare*float64(h.Channels) {
		p.holdup = holdup{}
		return false
	}
	p.holdup.Holdup = h
	if p.clock.Since(p.HeardAt) >= policy.LateSlot {
		return false
	}
	p.holdup.looks++
	return p.holdup.looks == int(policy.HoldupLasts/policy.HoldupEvery)+1
}

// Holdup returns the last count, and whether the peer keeps making slots late.
func (p *Peer) Holdup() (Holdup, bool) {
	return p.holdup.Holdup, time.Duration(p.holdup.looks)*policy.HoldupEvery > policy.HoldupLasts
}
