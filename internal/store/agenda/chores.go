package agenda

import (
	"time"

	"lockstep/internal/store/policy"
)

// Every channel ends its slot at once, and whatever a store does just then adds to the lag of all. So a channel on which
// nothing is changing is attended to at two quiet moments of each slot. With slots of 2 s, it has its chores 0.6 s after the start,
// when the last slot has been decided and routes may turn. It orders the next slot's streams 0.3 s before the end.

// UntilChores returns the wait for such a channel's next chores, so far into a slot of that length.
func UntilChores(into, slot time.Duration) time.Duration {
	if !hasQuietMoments(slot) {
		return policy.Chores
	}
	wait := choresMoment(slot) - into
	if wait <= 0 {
		wait += slot
	}
	return min(wait, 2*policy.IdleChores)
}

func choresMoment(slot time.Duration) time.Duration { return slot * 3 / 10 }

// UntilQuietMoment returns the wait for either moment.
func UntilQuietMoment(into, slot time.Duration) time.Duration {
	if !hasQuietMoments(slot) {
		return policy.Chores
	}
	first, second := choresMoment(slot), slot-policy.StreamLead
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
