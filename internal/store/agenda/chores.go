package agenda

import (
	"time"

	"lockstep/internal/store/policy"
)

// Every channel ends its slot at once, and whatever a store does just then adds to the lag of all. So a channel on which
// nothing is changing has its chores at two quiet moments of each slot. With slots of 2 s, they are 0.6 s after its start,
// when the last slot has been decided and routes may turn, and 0.3 s before its end, to order the next slot's streams.

// UntilSteadyChores returns the wait for such a channel's next chores, so far into a slot of that length.
func UntilSteadyChores(into, slot time.Duration) time.Duration {
	if !hasQuietMoments(slot) {
		return policy.Chores
	}
	first, second := slot*3/10, slot-policy.StreamLead
	next := slot + first
	if into < first {
		next = first
	} else if into < second {
		next = second
	}
	return min(next-into, policy.IdleChores)
}

// StreamLead returns how long before a slot of that length begins its streams are ordered.
func StreamLead(slot time.Duration) time.Duration {
	if !hasQuietMoments(slot) {
		return policy.Chores
	}
	return policy.StreamLead
}

func hasQuietMoments(slot time.Duration) bool { return slot >= 3*policy.StreamLead }
