package health

import (
	"slices"
	"time"

	"lockstep/internal/store/policy"
)

// A site that delivers badly is ejected, whatever showed it: it has fallen silent, its disk has stalled, its link has a queue,
// a fetch from it has failed, or a slot has waited for it. Each peer has one Ejection for all of the store's channels.
// Only a late slot counts for its own channel alone, since the cause may be that channel's encoder.

// Ejection is what is held against a site.
type Ejection struct {
	Penalty
	Since, LastFault time.Duration // monotonic
	graveUntil       time.Duration
	blameless        bool // this store was cut off meanwhile, so the next ejection is no longer for this one
}

// Note takes a fault, and reports whether that is news. A grave one leaves the site of no use at all.
func (e *Ejection) Note(now, first time.Duration, grave bool) (news bool) {
	if !e.Applies(now) || now-e.LastFault > policy.FirstSuspicion {
		e.Since = now
	}
	if e.blameless && !e.Applies(now) {
		e.Penalty, e.blameless = Penalty{}, false
	}
	news, e.LastFault = e.Impose(now, first), now
	if grave {
		news, e.graveUntil = news || !e.Grave(now), e.until
	}
	return news
}

// Grave reports whether the site is ejected for a stalled disk, or for being out of reach.
func (e *Ejection) Grave(now time.Duration) bool { return now < e.graveUntil }

// Explains reports whether another site's faults are the lesser: they are long over, or they began during this one's,
// when that site had to take on this one's share.
func (e *Ejection) Explains(other *Ejection) bool {
	if e.Since < other.Since {
		return other.Since <= e.LastFault+policy.FirstSuspicion && other.LastFault <= e.LastFault+2*policy.FirstSuspicion
	}
	return e.Since > other.Since && !other.Explains(e)
}

// Penalty is a time for which a site is ejected. It doubles when the site is soon at fault again.
type Penalty struct{ until, length time.Duration }

// Applies reports whether the penalty lasts at that monotonic time.
func (p *Penalty) Applies(now time.Duration) bool { return p.length > 0 && now < p.until }

// Impose starts the penalty, or prolongs it, and reports whether it is new.
func (p *Penalty) Impose(now, first time.Duration) (news bool) {
	switch news = !p.Applies(now); {
	case !news:
	case p.length > 0 && now < p.until+p.length:
		p.length = min(2*p.length, policy.LongestEjection)
	default:
		p.length = first
	}
	p.until = now + p.length
	return news
}

// judge looks for the faults that show before any slot is late, and reports whether there is
// news. A store that was never heard has none, and a store that is overloaded blames nobody.
func (p *Peer) judge() (news bool) {
	if !p.IsStore || p.pace.bestAt == 0 || p.clock.Overloaded() {
		return false
	}
	grave := p.stalled || !p.Live()
	queued := p.RoundTrip > p.pace.best+policy.LongQueue
	now := p.clock.Now.Mono
	if e := &p.Ejection; e.Applies(now) && p.silence() > policy.Quiet {
		e.until = max(e.until, now+policy.FirstSuspicion) // it still stalls, so routes need not return to find that out
	}
	if !grave && !queued && p.silence() <= policy.Suspect {
		p.soundAt = now
		return false
	}
	if excused := now < p.queueExpectedUntil && now-p.soundAt < policy.TurnTime; excused && !p.stalled {
		return false
	}
	return p.Ejection.Note(now, policy.FirstSuspicion, grave)
}

// ExpectQueue says that a route has just turned, so that a short queue on the link to p is no fault. p may be nil.
func (p *Peer) ExpectQueue() {
	if p != nil {
		p.queueExpectedUntil = p.clock.Now.Mono + policy.TurnTime
	}
}

// ExcuseIfCutOff is called at each tick. A store that hears no other is probably at fault itself, so its peers' back-off starts afresh.
func (r *Roster) ExcuseIfCutOff() {
	if slices.ContainsFunc(r.all, func(p *Peer) bool { return p.IsStore && p.Live() }) {
		return
	}
	for _, p := range r.all {
		e := &p.Ejection
		e.length, e.blameless = min(e.length, policy.FirstSuspicion), true
	}
}
