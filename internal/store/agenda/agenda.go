// Package agenda says which channel a store attends to next, so that a backlog never delays live slots.
//
// A [Queue] holds the times at which channels are due. A slot that must be looked at again in 200 ms wakes its channel's
// [Entry] for then, and costs nothing meanwhile. [Unsent] holds, for one peer, the channels whose records may have to be sent again.
//
// Channels are named by their ids, and all times are the store's running time.
package agenda

import (
	"math"
	"time"

	"lockstep/internal/base/minheap"
	"lockstep/internal/store/policy"
)

// Age divides a channel's open slots. Each age has its own share of every tick and every link, so
// old slots neither delay live ones nor starve.
type Age uint8

// The ages of slots, and how many there are.
const (
	Live Age = iota // those that a live manifest may be waiting for
	Old
	Ages
)

// AgeOf returns Old or Live.
func AgeOf(old bool) Age {
	if old {
		return Old
	}
	return Live
}

// Watch is how often a range that waits for the site's encoder is looked at.
var Watch = [Ages]time.Duration{Live: policy.Chores, Old: policy.Repeat}

// NotDue is later than any running time.
const NotDue = time.Duration(math.MaxInt64)

var tickSteps = [Ages]int{Live: policy.LiveSteps, Old: policy.OldSteps}

// Queue is the times at which a store's channels are due. Its zero value is empty.
//
// Invariant: an Entry's dueAt is in the queue, and is no later than the due time of any of its channel's
// ranges in play, or the end of its rest. So a tick costs what is due in it, however many slots are waiting.
type Queue struct {
	due    [Ages]minheap.Heap[appointment]
	paidAt time.Duration // monotonic; when ticks will have had no more than their share; see allowance.go
	steps  [Ages]int     // taken of their shares
	visits int           // in the last call of VisitDue
}

type appointment struct {
	at    time.Duration // out of date unless it is the entry's dueAt
	entry *Entry
}

func (a appointment) Before(b appointment) bool { return a.at < b.at }

// Entry is one channel's place in a Queue. It must not be copied once it has been woken.
type Entry struct {
	queue      *Queue
	channel    uint64
	DueAt      [Ages]time.Duration
	restsUntil [Ages]time.Duration
	stale      [Ages]bool // every range in play needs a step

	ChoresAt time.Duration // when the channel's chores are next due
}

// NewEntry returns the place of a channel that is not due.
func (q *Queue) NewEntry(channel uint64) Entry {
	return Entry{queue: q, channel: channel, DueAt: [Ages]time.Duration{NotDue, NotDue}}
}

// VisitDue visits the channels that are due, longest overdue first, until each age has had its share of the tick. visit returns
// how many steps it took. If turnIsOver says so first, VisitDue returns true, and its next call goes on with what is left of those shares.
func (q *Queue) VisitDue(now time.Duration, visit func(channel uint64, a Age) int, turnIsOver func() bool) (more bool) {
	q.visits = 0
	for a := range Ages {
		due := &q.due[a]
		for q.steps[a] < tickSteps[a] && len(*due) > 0 && (*due)[0].at <= now {
			if q.visits > 0 && turnIsOver() {
				return true
			}
			next := due.Pop()
			if next.at == next.entry.DueAt[a] {
				next.entry.DueAt[a] = NotDue
				q.visits++
				q.steps[a] += visit(next.entry.channel, a)
			}
		}
	}
	q.steps = [Ages]int{}
	return false
}

// Wake has the channel's ranges of one age looked at by the given time.
func (e *Entry) Wake(a Age, at time.Duration) {
	at = max(at, e.restsUntil[a])
	if at < e.DueAt[a] {
		e.DueAt[a] = at
		e.queue.due[a].Push(appointment{at, e})
	}
}

// WakeAll makes both ages due and stale.
func (e *Entry) WakeAll(now time.Duration) {
	for a := range Ages {
		e.stale[a] = true
		e.Wake(a, now)
	}
}

// Hurry makes the channel's chores due.
func (e *Entry) Hurry(now time.Duration) {
	e.ChoresAt = now
	e.Wake(Live, now)
}

// Asleep reports whether no visit is planned.
func (e *Entry) Asleep(a Age) bool { return e.DueAt[a] == NotDue }

// RestUntil keeps the next visit away until then.
func (e *Entry) RestUntil(a Age, at time.Duration) { e.restsUntil[a] = at }

// Stale reports whether every range in play needs a step, due or not.
func (e *Entry) Stale(a Age) bool { return e.stale[a] }

// TakeStale is Stale for a caller that is about to give those steps.
func (e *Entry) TakeStale(a Age) bool {
	stale := e.stale[a]
	e.stale[a] = false
	return stale
}

// Reset forgets all but the visits that are planned, for a channel that begins afresh.
func (e *Entry) Reset() { *e = Entry{queue: e.queue, channel: e.channel, DueAt: e.DueAt} }

// Cancel calls off the visits that are planned, and any later ones.
func (e *Entry) Cancel() { e.DueAt = [Ages]time.Duration{math.MinInt64, math.MinInt64} }
