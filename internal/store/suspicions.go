package store

import (
	"cmp"
	"time"

	"lockstep/internal/outcome"

	"lockstep/internal/store/policy"
)

// A suspicion is a sign, seen without waiting for a slot to be late, that a peer would keep one waiting:
// it has fallen silent, its disk has stalled, or its link has a queue. All of the store's channels
// eject it at once, so sick is found out as soon as dead. This store's own disk can lapse too.

// penalty is a time for which a site is ejected. It doubles when the site is soon at fault again.
type penalty struct{ until, length time.Duration }

func (p *penalty) holds(now time.Duration) bool { return p.length > 0 && now < p.until }

// impose starts the penalty, or prolongs it, and reports whether it is new.
func (p *penalty) impose(now, first time.Duration) (news bool) {
	switch news = !p.holds(now); {
	case !news:
	case p.length > 0 && now < p.until+p.length:
		p.length = min(2*p.length, policy.LongestEjection)
	default:
		p.length = first
	}
	p.until = now + p.length
	return news
}

// pace is how long a peer takes to answer at best.
type pace struct {
	best   time.Duration
	bestAt time.Duration // running time; 0 before the first answer
}

// note takes a round trip. The best one ages, so that a link that has moved to a longer path is forgiven.
func (p *pace) note(roundTrip, now time.Duration) {
	if p.bestAt == 0 || roundTrip <= p.best || now-p.bestAt > policy.PaceMemory {
		p.best, p.bestAt = roundTrip, now
	}
}

// stalled reports whether a write of votes or of media has been under way for as long as a peer may be silent.
func (s *Store) stalled() bool {
	votesStalled := s.commits.writing != nil && s.since(s.commits.beganAt) > policy.Suspect
	return (votesStalled || s.disk.room.Writing > policy.Suspect) && !s.overloaded()
}

// judge imposes or prolongs the penalty of a store that is suspected now, and reports whether that is
// news. One that was never heard is in none, and a store that is behind blames nobody.
func (s *Store) judge(p *peer) (news bool) {
	if !p.isStore || p.pace.bestAt == 0 || s.overloaded() {
		return false
	}
	grave := p.stalled || !s.live(p)
	queued := p.roundTrip > p.pace.best+policy.LongQueue
	if !grave && !queued && s.standingOf(p) > suspected {
		return false
	}
	news = p.suspicion.impose(s.now.Mono, policy.FirstSuspicion)
	if grave {
		news, p.graveUntil = news || p.graveUntil <= s.now.Mono, p.suspicion.until
	}
	return news
}

// lapsed returns the sites that the channel ejects for a suspicion, or because they were late. While one is
// gravely at fault the other is forgiven a queue or a late slot: it is carrying both shares, and to
// eject it too would make the sick site look no worse.
func (ch *channel) suspected() outcome.SiteSet {
	var grave, slight outcome.SiteSet
	now := ch.s.now.Mono
	for i, p := range ch.membershipAt(ch.slot()).peers {
		switch site := outcome.Site(i); {
		case p == nil:
		case now < p.graveUntil || ch.s.disk.suspicion.holds(now):
			grave = grave.With(site)
		case p.suspicion.holds(now) || ch.ejecting.late[site].holds(now):
			slight = slight.With(site)
		}
	}
	return cmp.Or(grave, slight)
}
