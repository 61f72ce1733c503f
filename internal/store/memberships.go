package store

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/voterset"
	"lockstep/internal/store/policy"
)

// beforeAll is below every slot. A channel's first voter set begins there.
const beforeAll timeline.Slot = -1

// membership is a range of slots in which a store has the same voter set and the same part.
//
// Who votes follows from the voter sets alone. The cluster file says where the site's encoder sends, and a
// store follows those slots too, so that it can lend its copies to a voter set that it is not on.
//
// A store may confirm a copy and then learn that the membership is not its own: it missed the move, or the file has
// changed. So in any membership it follows each slot of which it has a copy, and lends that until it knows the outcome.
type membership struct {
	from, to timeline.Slot
	voterSet uint64
	turned   outcome.Marks        // by its ladder
	member   bool                 // this incarnation of the store is on the voter set
	named    bool                 // some incarnation of it is
	mine     bool                 // it is named, or the cluster file gives it the slots
	peers    [outcome.Sites]*peer // nil for this site, and for a store that the cluster file lacks
	missed   outcome.SiteSet      // peers presumed down, whose copies are being made up for
}

// follows reports whether the store works on an open range of the membership.
func (s *membership) follows(r *openRange) bool { return s.mine || !r.copies[0].IsGap() }

// role is what a store does about a slot.
type role uint8

const (
	learner   role = iota // asks for the outcome, and lends its copy
	abstainer             // also tells its peers not to wait for it
	voter
)

// drawMemberships brings the memberships into line with the voter sets and the cluster file.
func (ch *channel) drawMemberships() {
	s := ch.s
	ch.voterSets, ch.memberships = ch.voterSets.Above(ch.lowWatermark.Below), nil
	from := beforeAll
	for i, b := range ch.voterSets {
		to := config.Forever
		if i+1 < len(ch.voterSets) && !ch.voterSets[i+1].IsEnd() {
			to = ch.voterSets[i+1].From
		}
		for from < to {
			tenure := ch.tenures[s.site].At(from)
			next := membership{from: from, to: min(to, tenure.To), voterSet: b.Number, turned: b.Ladder.Marks(), member: ch.sitsOn(b), named: ch.namedOn(b), peers: ch.peersOn(b)}
			next.mine = next.named || tenure.Store == s.name
			ch.memberships, from = append(ch.memberships, next), next.to
		}
	}
	ch.opened, ch.ladder.planned = ch.lowWatermark.Below, ch.plannedTurn()
	ch.reconsider()
}

func (ch *channel) namedOn(b voterset.Set) bool { return b.Members[ch.s.site].Store == ch.s.id }

func (ch *channel) sitsOn(b voterset.Set) bool {
	token := b.Members[ch.s.site].Token
	return ch.namedOn(b) && (token == ch.token || token == ch.seized)
}

func (ch *channel) peersOn(b voterset.Set) (peers [outcome.Sites]*peer) {
	for _, p := range ch.s.peerList {
		if p.isStore && p.id == b.Members[p.site].Store {
			peers[p.site] = p
		}
	}
	return peers
}

func (ch *channel) membershipAt(n timeline.Slot) *membership {
	i := 0
	for i < len(ch.memberships)-1 && n >= ch.memberships[i].to {
		i++
	}
	return &ch.memberships[i]
}

func (ch *channel) isMember() bool {
	return slices.ContainsFunc(ch.memberships, func(s membership) bool { return s.mine })
}

// roleAt returns the store's role in slot n, and the slot at which that, or what it would propose, may change.
func (ch *channel) roleAt(n timeline.Slot) (role, timeline.Slot) {
	closed := ch.closedFrom()
	if n >= closed {
		return learner, config.Forever
	}
	membership := ch.membershipAt(n)
	end := min(membership.to, closed, ch.cfg.NextChange(n))
	switch {
	case !ch.s.started() || !ch.agreed || ch.s.starting() && ch.hasReadyPair(n):
	case membership.member && n < ch.heldBelow:
		return abstainer, min(end, ch.heldBelow)
	case membership.member:
		return voter, end
	case membership.named && membership.voterSet < ch.voterSets.Last().Number:
		return abstainer, end
	}
	return learner, end
}

// closedFrom returns the slot from which this store may not vote, for its seal, a change of tracks or the channel's end.
func (ch *channel) closedFrom() timeline.Slot {
	closed := ch.turnFrom()
	if ch.reconfiguration.Sealed() {
		closed = min(closed, ch.reconfiguration.Seal)
	}
	if ch.ending.decided != 0 {
		closed = min(closed, ch.ending.decided)
	}
	return closed
}

// hasReadyPair reports whether both peers can decide slot n without this store. While its old leases
// run out it can offer and promise but not vote, which would only slow such a pair down.
func (ch *channel) hasReadyPair(n timeline.Slot) bool {
	count := 0
	for _, p := range ch.membershipAt(n).peers {
		if ch.s.standingOf(p) == ready {
			count++
		}
	}
	return count == 2
}

// looks returns how the peers of slot n look.
func (ch *channel) looks(n timeline.Slot) (looks [outcome.Sites]policy.Peer) {
	s, peers := ch.s, &ch.membershipAt(n).peers
	a, b := (s.site+1)%outcome.Sites, (s.site+2)%outcome.Sites
	looks[a], looks[b] = s.look(peers[a], peers[b]), s.look(peers[b], peers[a])
	return looks
}
