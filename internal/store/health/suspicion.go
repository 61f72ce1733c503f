package health

import (
	"time"

	"lockstep/internal/store/policy"
)

// A suspicion is a sign, seen without waiting for a slot to be late, that a peer would keep one waiting:
// it has fallen silent, its disk has stalled, or its link has a queue. All of the store's channels
// eject it at once, so sick is found out as soon as dead. This store's own disk can be suspected too.

// Penalty is a time for which a site is ejected. It doubles when the site is soon at fault again.
type Penalty struct{ until, length time.Duration }

// Holds reports whether the penalty lasts at that monotonic time.
func (p *Penalty) Holds(now time.Duration) bool { return p.length > 0 && now < p.until }

// Impose starts the penalty, or prolongs it, and reports whether it is new.
func (p *Penalty) Impose(now, first time.Duration) (news bool) {
	switch news = !p.Holds(now); {
	case !news:
	case p.length > 0 && now < p.until+p.length:
		p.length = min(2*p.length, policy.LongestEjection)
	default:
		p.length = first
	}
	p.until = now + p.length
	return news
}

// judge imposes or prolongs the penalty of a store that is suspected now, and reports whether that is
// news. One that was never heard is in none, and a store that is overloaded blames nobody.
func (p *Peer) judge() (news bool) {
	if !p.IsStore || p.pace.bestAt == 0 || p.clock.Overloaded() {
		return false
	}
	grave := p.stalled || !p.Live()
	queued := p.RoundTrip > p.pace.best+policy.LongQueue
	if !grave && !queued && p.Standing() > Suspected {
		return false
	}
	now := p.clock.Now.Mono
	news = p.suspicion.Impose(now, policy.FirstSuspicion)
	if grave {
		news, p.graveUntil = news || p.graveUntil <= now, p.suspicion.until
	}
	return news
}

// UnderSuspicion reports whether the peer's penalty lasts.
func (p *Peer) UnderSuspicion() bool { return p.suspicion.Holds(p.clock.Now.Mono) }

// UnderGraveSuspicion reports whether that is for a stalled disk, or for being out of reach.
func (p *Peer) UnderGraveSuspicion() bool { return p.clock.Now.Mono < p.graveUntil }
