package slots

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/voterset"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
)

// BeforeAll is below every slot. A channel's first voter set begins there.
const BeforeAll = voterset.BeforeAll

// Membership is a range of slots in which a store has the same voter set and the same part.
//
// Who votes follows from the voter sets alone. The cluster file says where the site's encoder sends, and a
// store follows those slots too, so that it can lend its copies to a voter set that it is not on.
//
// A store may confirm a copy and then learn that the membership is not its own: it missed the move, or the file has
// changed. So in any membership it follows each slot of which it has a copy, and lends that until it knows the outcome.
type Membership struct {
	From, To timeline.Slot
	VoterSet uint64
	Turned   outcome.Marks               // by its ladder
	Member   bool                        // this incarnation of the store is on the voter set
	Named    bool                        // some incarnation of it is
	Mine     bool                        // it is named, or the cluster file gives it the slots
	Peers    [outcome.Sites]*health.Peer // nil for this site, and for a store that the cluster file lacks
	Missed   outcome.SiteSet             // peers presumed down, whose copies are being made up for

	// Inherited says that the store has since taken the site's place, and so takes a copy of whatever is not archived yet.
	Inherited bool
	TakenOver bool // the copies that it lacked when it was first found to be are queued
}

// Follows reports whether the store works on an open range of the membership.
func (s *Membership) Follows(r *Range) bool { return s.Mine || !r.copies[0].IsGap() }

// HasLivePeer reports whether either of the other voters is in reach.
func (s *Membership) HasLivePeer() bool { return slices.ContainsFunc(s.Peers[:], (*health.Peer).Live) }

// Role is what a store does about a slot.
type Role uint8

// The roles.
const (
	Learner   Role = iota // asks for the outcome, and lends its copy
	Abstainer             // also tells its peers not to wait for it
	Voter
)

// MembershipAt returns the one that has slot n. The channel must have a Cfg.
func (ch *Channel) MembershipAt(n timeline.Slot) *Membership {
	i := 0
	for i < len(ch.Memberships)-1 && n >= ch.Memberships[i].To {
		i++
	}
	return &ch.Memberships[i]
}

// IsMember reports whether any of the slots are this store's.
func (ch *Channel) IsMember() bool {
	return slices.ContainsFunc(ch.Memberships, func(s Membership) bool { return s.Mine })
}

// Looks returns how the peers of slot n look.
func (ch *Channel) Looks(n timeline.Slot) (looks [outcome.Sites]policy.Peer) {
	peers := &ch.MembershipAt(n).Peers
	a, b := ch.Site.Others()
	looks[a], looks[b] = ch.Peers.Look(peers[a], peers[b]), ch.Peers.Look(peers[b], peers[a])
	return looks
}

// HasReadyPair reports whether both peers can decide slot n without this store. While its old leases
// run out it can offer and promise but not vote, which would only slow such a pair down.
func (ch *Channel) HasReadyPair(n timeline.Slot) bool {
	count := 0
	for _, p := range ch.MembershipAt(n).Peers {
		if p.Standing() == health.Ready {
			count++
		}
	}
	return count == 2
}

// Together returns how long this store has had a peer, if it has one. It is not running time, or the
// meeting would seem ever later to a store that is overloaded, and it would go on skipping slots.
func (ch *Channel) Together() (longest time.Duration, ok bool) {
	for _, p := range ch.MembershipAt(ch.Slot()).Peers {
		if p.Live() {
			longest, ok = max(longest, ch.Clock.Since(p.MetAt)), true
		}
	}
	return longest, ok
}

// BeganApart reports whether a slot that is so late began before this store and p were well in touch.
func (ch *Channel) BeganApart(p *health.Peer, late time.Duration) bool {
	return late+2*ch.Segment > ch.Clock.RanSince(p.LiveSince)
}

// AllOverloaded reports whether the voters of slot n are short of time, so that no two of them could decide it sooner alone.
func (ch *Channel) AllOverloaded(n timeline.Slot) bool {
	overloaded, well := 0, 0
	for site, p := range ch.MembershipAt(n).Peers {
		me := site == int(ch.Site)
		switch {
		case me && ch.Clock.Overloaded(), p.Live() && p.Overloaded:
			overloaded++
		case me, p.Live():
			well++
		}
	}
	return overloaded > 0 && well < 2
}

// NoteMissed reports whether another of the membership's peers is now presumed down. Those that have failed are, even if they still talk.
func (s *Membership) NoteMissed(looks [outcome.Sites]policy.Peer, failed outcome.SiteSet) bool {
	before := s.Missed
	s.Missed = failed
	for site, look := range looks {
		if look.Silent >= policy.PresumedDown || !look.Live && before.Has(outcome.Site(site)) {
			s.Missed = s.Missed.With(outcome.Site(site))
		}
	}
	return s.Missed&^before != 0
}

// LacksForOutgoing reports whether another store votes on a range of which this one will get no copy.
func (s *Membership) LacksForOutgoing(r *Range, supply policy.Supply) bool {
	return !s.Named && supply == policy.Missing && !r.HasCopy()
}
