package store

import (
	"cmp"

	"lockstep/internal/outcome"
	"lockstep/internal/store/policy"
)

// stalled reports whether a write of votes or of media has been under way for as long as a peer may be silent.
func (s *Store) stalled() bool {
	votesStalled := s.commits.BusyFor(s.clock.Now.Mono) > policy.Suspect
	return (votesStalled || s.book.Room.Writing > policy.Suspect) && !s.clock.Overloaded()
}

// lapsed returns the sites that the channel ejects for a suspicion, or because they were late. While one is
// gravely at fault the other is forgiven a queue or a late slot: it is carrying both shares, and to
// eject it too would make the sick site look no worse.
func (ch *channel) suspected() outcome.SiteSet {
	var grave, slight outcome.SiteSet
	now := ch.Clock.Now.Mono
	for i, p := range ch.MembershipAt(ch.Slot()).Peers {
		switch site := outcome.Site(i); {
		case p == nil:
		case p.UnderGraveSuspicion() || ch.Self.Disk.Holds(now):
			grave = grave.With(site)
		case p.UnderSuspicion() || ch.ejecting.late[site].Holds(now):
			slight = slight.With(site)
		}
	}
	return cmp.Or(grave, slight)
}
