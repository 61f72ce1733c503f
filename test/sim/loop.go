package sim

import (
	"math/rand/v2"
	"time"
)

const ms = time.Millisecond

// loop is the only source of time and order. Events at one instant run in the order they were made.
type loop struct {
	now    time.Duration // true time since the run began
	events queue
}

type event struct {
	at          time.Duration
	owner       *process // nil for an event of the world itself
	incarnation int
	lane        lane
	run         func()
}

// after runs f in d, whatever has died meanwhile.
func (l *loop) after(d time.Duration, f func()) { l.push(event{at: l.now + d, run: f}) }

func (l *loop) push(e event) {
	e.at = max(e.at, l.now)
	l.events.push(e)
}

// runFor runs the events of the next d.
func (l *loop) runFor(d time.Duration) { l.runUntil(d, new(bool)) }

// runUntil runs events for d, or until one has set done.
func (l *loop) runUntil(d time.Duration, done *bool) {
	end := l.now + max(d, 0)
	for l.events.dueBy(end) {
		e := l.events.pop()
		l.now = e.at
		if e.owner == nil {
			e.run()
		} else {
			e.owner.handle(e)
		}
		if *done {
			return
		}
	}
	l.now = end
}

// dice is a seeded source of choices.
type dice struct{ *rand.Rand }

func newDice(seed, stream uint64) dice { return dice{rand.New(rand.NewPCG(seed, stream))} }

func (d dice) chance(p float64) bool { return p > 0 && d.Float64() < p }

// between is uniform over [lo, hi].
func (d dice) between(lo, hi time.Duration) time.Duration {
	return lo + time.Duration(d.Int64N(int64(hi-lo)+1))
}

// skewed lies in [lo, hi], and mostly near lo.
func (d dice) skewed(lo, hi time.Duration) time.Duration { return d.between(lo, d.between(lo, hi)) }

func pick[T any](d dice, from ...T) T { return from[d.IntN(len(from))] }
