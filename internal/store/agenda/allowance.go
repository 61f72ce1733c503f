package agenda

import (
	"time"

	"lockstep/internal/store/policy"
)

// Visits cost more the more slots are open, and they close few: uploads, fetches and votes do that, and all wait for the
// same lock. A store that gave its timers all the time that they asked for would be the slower the later it was.
// So one with a backlog gives them a fixed share. What is due then waits its turn, longest overdue first.

// longestVisit is several times what one takes on a channel with a long backlog.
const longestVisit = policy.Tick / 10

// Spend says that the tick which has just ended, at that monotonic time, kept a store with a backlog busy for so long.
func (q *Queue) Spend(took, mono time.Duration) {
	took = min(took, time.Duration(q.visits)*longestVisit, policy.Suspect) // for the rest, the store was not running
	q.visits = 0
	q.paidAt = max(q.paidAt, mono-took) + took*policy.TimersShare
}

// Rest returns the least time between two visits by a store with a backlog. News still gets its step at once. When the timers
// are short of time, a channel that has stalled rests longer, so that its many slots do not delay those of a channel that is on air.
func (q *Queue) Rest(a Age, stalled bool, mono time.Duration) time.Duration {
	rest := [Ages]time.Duration{Live: 2 * policy.Chores, Old: policy.Recheck}[a]
	isShort := q.paidAt-mono > policy.TimersBurst*policy.TimersShare/2
	if stalled && isShort {
		return rest * policy.StalledRest
	}
	return rest
}

// Overdrawn reports whether ticks have had more than their share, and policy.TimersBurst on top, at that monotonic time.
func (q *Queue) Overdrawn(mono time.Duration) bool {
	return q.paidAt-mono > policy.TimersBurst*policy.TimersShare
}
