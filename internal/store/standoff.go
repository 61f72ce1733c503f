package store

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// noteStandoff notes that a store of another site asks for a membership while this one does. If both were
// members, the third cannot membership them alone.
func (ch *channel) noteStandoff() {
	if ch.awaitsMembership(ch.Slot()) {
		ch.standoffUntil = ch.Clock.Now.Mono + policy.EchoWithin
	}
}

// noteRefusal keeps the time since which this store has been asking a member in reach for its membership.
func (ch *channel) noteRefusal() {
	s, members := ch.s, ch.peersOn(ch.voterSets.Last())
	switch {
	case !ch.awaitsMembership(ch.Slot()) || !slices.ContainsFunc(members[:], (*health.Peer).Live):
		ch.refusedSince = 0
	case ch.refusedSince == 0:
		ch.refusedSince = s.clock.Running()
	}
}

// needsRecovery reports whether the channel waits for a vote of this store's that only an operator
// can allow. The store then says that it lost state, since that is what `lockstep recover` acts on.
func (ch *channel) needsRecovery() bool {
	if !ch.Active() {
		return false
	}
	lostState := ch.namedOn(ch.voterSets.Last()) // though it may have been admitted to other channels since
	noSecondMember := ch.refusedSince != 0 && ch.Clock.RanSince(ch.refusedSince) >= policy.StuckFor
	nonMember := lostState || noSecondMember || ch.Clock.Now.Mono < ch.standoffUntil
	return nonMember && ch.awaitsMembership(ch.Slot()) || slices.ContainsFunc(ch.tracks, (*track).stuck)
}

// oldest is a track's oldest open slot, and since when it has been that.
type oldest struct {
	slot  timeline.Slot
	since time.Duration
}

func (t *track) noteOldest() {
	if len(t.Open()) > 0 && t.Open()[0].From != t.oldest.slot {
		t.oldest = oldest{t.Open()[0].From, t.ch.Clock.Now.Mono}
	}
}

// stuck reports whether the track's oldest open slot is one that its peers cannot decide alone.
// A backlog that they are working through does not count.
func (t *track) stuck() bool {
	ch, s := t.ch, t.ch.s
	if len(t.Open()) == 0 {
		return false
	}
	n := t.Open()[0].From
	if role, _ := ch.roleAt(n); role != slots.Abstainer || n != t.oldest.slot || s.clock.Since(t.oldest.since) < policy.StuckFor {
		return false
	}
	able := 0
	for _, p := range ch.MembershipAt(n).Peers {
		if p.Live() && s.clock.RanSince(p.LiveSince) >= policy.StuckFor {
			able++
		}
	}
	// One peer alone can never decide the slot. A member only holds back from it, and says that instead.
	return able == 2 || able == 1 && !ch.MembershipAt(n).Member
}
