package store

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store/policy"
)

// noteStandoff notes that a store of another site asks for a membership while this one does. If both were
// members, the third cannot membership them alone.
func (ch *channel) noteStandoff() {
	if ch.awaitsMembership(ch.slot()) {
		ch.standoffUntil = ch.s.now.Mono + policy.EchoWithin
	}
}

// noteRefusal keeps the time since which this store has been asking a member in reach for its membership.
func (ch *channel) noteRefusal() {
	s, members := ch.s, ch.peersOn(ch.voterSets.Last())
	switch {
	case !ch.awaitsMembership(ch.slot()) || !slices.ContainsFunc(members[:], s.live):
		ch.refusedSince = 0
	case ch.refusedSince == 0:
		ch.refusedSince = s.running()
	}
}

// needsRecovery reports whether the channel waits for a vote of this store's that only an operator
// can allow. The store then says that it lost state, since that is what `lockstep recover` acts on.
func (ch *channel) needsRecovery() bool {
	if !ch.active() {
		return false
	}
	lostState := ch.namedOn(ch.voterSets.Last()) // though it may have been admitted to other channels since
	noSecondMember := ch.refusedSince != 0 && ch.s.ranSince(ch.refusedSince) >= policy.StuckFor
	nonMember := lostState || noSecondMember || ch.s.now.Mono < ch.standoffUntil
	return nonMember && ch.awaitsMembership(ch.slot()) || slices.ContainsFunc(ch.tracks, (*track).stuck)
}

// oldest is a track's oldest open slot, and since when it has been that.
type oldest struct {
	slot  timeline.Slot
	since time.Duration
}

func (t *track) noteOldest() {
	if len(t.open) > 0 && t.open[0].From != t.oldest.slot {
		t.oldest = oldest{t.open[0].From, t.ch.s.now.Mono}
	}
}

// stuck reports whether the track's oldest open slot is one that its peers cannot decide alone.
// A backlog that they are working through does not count.
func (t *track) stuck() bool {
	ch, s := t.ch, t.ch.s
	if len(t.open) == 0 {
		return false
	}
	n := t.open[0].From
	if role, _ := ch.roleAt(n); role != abstainer || n != t.oldest.slot || s.since(t.oldest.since) < policy.StuckFor {
		return false
	}
	able := 0
	for _, p := range ch.membershipAt(n).peers {
		if s.live(p) && s.ranSince(p.liveSince) >= policy.StuckFor {
			able++
		}
	}
	// One peer alone can never decide the slot. A member only holds back from it, and says that instead.
	return able == 2 || able == 1 && !ch.membershipAt(n).member
}
