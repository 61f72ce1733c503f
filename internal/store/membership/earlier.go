package membership

import (
	"slices"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// A store that joins a channel's voters takes over the earlier slots that the archives still need. The stores that decided those
// may be stopped or fail one after another, and the segments would otherwise have nowhere to go. It learns their outcomes here,
// and package transfer fetches the bytes.

// earlier is how far a store has come with that.
type earlier struct {
	known   span.Set[timeline.Slot] // it lacks nothing of these
	next    timeline.Slot           // where to look for the next hole, so that a slot which stays undecided holds up no other
	askedAt time.Duration

	resentAt time.Duration // when it last asked for an encoder's sake
}

// inherits reports whether the store is on the last voter set that has members, or has been given the channel since its end.
func (ch *Channel) inherits() bool {
	if heirs := ch.Cluster.Heirs(ch.Site, ch.Cfg); len(heirs) > 0 && heirs[len(heirs)-1] == ch.Store {
		return true
	}
	last := len(ch.voterSets) - 1
	if last > 0 && ch.voterSets[last].IsEnd() {
		last--
	}
	return last >= 0 && ch.namedOn(ch.voterSets[last])
}

// AskForEarlier asks for what the store lacks of the slots that it has inherited, from archivedBelow on.
func (ch *Channel) AskForEarlier(archivedBelow timeline.Slot) {
	e := &ch.earlier
	if e.known.Has(archivedBelow) || !ch.Self.Started() || ch.Clock.Since(e.askedAt) < policy.Repeat || ch.Clock.Overloaded() {
		return
	}
	e.askedAt = ch.Clock.Now.Mono
	if !slices.ContainsFunc(ch.Memberships, func(m slots.Membership) bool { return m.Inherited && m.To > archivedBelow }) {
		e.known = span.Range(archivedBelow, config.Forever)
		return
	}
	wants := ch.lackedInits()
	from, to := ch.inheritedHole(max(e.next, archivedBelow))
	if from >= to || from > ch.Slot() {
		from, to = ch.inheritedHole(archivedBelow)
	}
	if from < to {
		wants = append(wants, &wire.Want{From: from, To: to})
	}
	if len(wants) == 0 {
		e.known = span.Range(archivedBelow, config.Forever) // archivedBelow falls if an archive is lost
	}
	e.next = to
	ch.askConcerned(wants)
}

// AskForInherited asks for the outcomes from slot n on, if that is inherited. An encoder may resend one that is archived already.
func (ch *Channel) AskForInherited(n timeline.Slot) {
	if m := ch.MembershipAt(n); m.Inherited && ch.Self.Started() && ch.Clock.Since(ch.earlier.resentAt) >= policy.Repeat {
		ch.earlier.resentAt = ch.Clock.Now.Mono
		ch.askConcerned([]wire.Message{&wire.Want{From: n, To: min(m.To, n+wire.MaxRows)}})
	}
}

// inheritedHole returns the first inherited slots, from one on, that begin with an unknown outcome and fit in one answer.
func (ch *Channel) inheritedHole(from timeline.Slot) (first, end timeline.Slot) {
	for _, m := range ch.Memberships {
		first = ch.FirstUndecided(max(from, m.From))
		if m.Inherited && first < min(m.To, ch.Cfg.End) {
			return first, min(m.To, first+wire.MaxRows)
		}
	}
	return 0, 0
}
