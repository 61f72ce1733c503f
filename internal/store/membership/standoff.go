package membership

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// noteStandoff notes that a store of another site asks for a membership while this one does. If both were
// members, the third cannot admit them alone.
func (ch *Channel) noteStandoff() {
	if ch.AwaitsMembership(ch.Slot()) {
		ch.standoffUntil = ch.Clock.Now.Mono + policy.EchoWithin
	}
}

// noteRefusal keeps the time since which this store has been asking a member in reach for its membership.
func (ch *Channel) noteRefusal() {
	members := ch.peersOn(ch.voterSets.Last())
	switch {
	case !ch.AwaitsMembership(ch.Slot()) || !slices.ContainsFunc(members[:], (*health.Peer).Live):
		ch.refusedSince = 0
	case ch.refusedSince == 0:
		ch.refusedSince = ch.Clock.Running()
	}
}

// NeedsRecovery reports whether the channel waits for a vote of this store's that only an operator
// can allow. The store then says that it lost state, since that is what `lockstep recover` acts on.
func (ch *Channel) NeedsRecovery() bool {
	if !ch.Active() {
		return false
	}
	lostState := ch.namedOn(ch.voterSets.Last()) // though it may have been admitted to other channels since
	noSecondMember := ch.refusedSince != 0 && ch.Clock.RanSince(ch.refusedSince) >= policy.StuckFor
	nonMember := lostState || noSecondMember || ch.Clock.Now.Mono < ch.standoffUntil
	return nonMember && ch.AwaitsMembership(ch.Slot()) || slices.ContainsFunc(ch.Tracks, ch.stuck)
}

// AbsentPredecessors names the other sites' voters that are out of reach, if this store is to take the channel over from another.
func (ch *Channel) AbsentPredecessors() (names []string) {
	voters := ch.voterSets.Last()
	if ch.namedOn(voters) || !ch.AwaitsMembership(ch.Slot()) {
		return nil
	}
	for _, p := range ch.peersOn(voters) {
		if p != nil && !p.Live() {
			names = append(names, p.Name)
		}
	}
	return names
}

// oldest is a track's oldest open slot, and since when it has been that.
type oldest struct {
	slot  timeline.Slot
	since time.Duration
}

// NoteOldest keeps each track's up to date.
func (ch *Channel) NoteOldest() {
	ch.oldest = append(ch.oldest, make([]oldest, len(ch.Tracks)-len(ch.oldest))...)
	for i, t := range ch.Tracks {
		if len(t.Open()) > 0 && t.Open()[0].From != ch.oldest[i].slot {
			ch.oldest[i] = oldest{t.Open()[0].From, ch.Clock.Now.Mono}
		}
	}
}

// stuck reports whether the track's oldest open slot is one that its peers cannot decide alone.
// A backlog that they are working through does not count.
func (ch *Channel) stuck(t *slots.Track) bool {
	if len(t.Open()) == 0 || int(t.Index) >= len(ch.oldest) {
		return false
	}
	n, oldest := t.Open()[0].From, ch.oldest[t.Index]
	role, _ := ch.RoleAt(n)
	if role != slots.Abstainer || n != oldest.slot || ch.Clock.Since(oldest.since) < policy.StuckFor {
		return false
	}
	able := 0
	for _, p := range ch.MembershipAt(n).Peers {
		if p.Live() && ch.Clock.RanSince(p.LiveSince) >= policy.StuckFor {
			able++
		}
	}
	// One peer alone can never decide the slot. A member only abstains from it, and says that instead.
	return able == 2 || able == 1 && !ch.MembershipAt(n).Member
}
