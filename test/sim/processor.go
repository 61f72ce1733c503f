package sim

import "time"

// What a store's work costs, roughly as measured: with them 2,400 tracks take a quarter of a core.
const (
	eventCost   = 10 * time.Microsecond // any call of the core
	messageCost = 3 * time.Microsecond  // one message, sent or received
	copyCost    = 100 * time.Microsecond
)

// processor is a process's one core. Events that fall due while it is busy wait in order, as calls
// wait for a node's lock. A timer's next turn is set only when this one runs, so timers never pile up.
type processor struct {
	busyUntil time.Duration
	worked    time.Duration
	queue     []event
	waking    bool // an event of the world will look at the queue
	starved   int  // how many times slower than usual faults make it, less one
	draining  int  // faults that have ended, and whose backlog is still in the queue
}

// spend takes the time for some work on a channel, which stands for weight real ones.
func (p *process) spend(cost time.Duration) { p.occupy(cost * p.weight) }

func (p *process) occupy(cost time.Duration) {
	p.worked += cost
	p.busyUntil = max(p.busyUntil, p.now) + cost*time.Duration(1+p.starved)
}

// free reports whether the next event may run now. Less than a millisecond is not worth an event.
func (p *process) free() bool { return p.pauses == 0 && p.busyUntil <= p.now+ms }

func (p *process) handle(e event) {
	switch {
	case !p.up || e.incarnation != p.incarnation:
	case len(p.queue) == 0 && p.free():
		p.occupy(eventCost)
		e.run()
	default:
		p.queue = append(p.queue, e)
		p.wake()
	}
}

// wake works through the queue as the processor allows.
func (p *process) wake() {
	if p.waking || p.pauses > 0 || len(p.queue) == 0 {
		return
	}
	p.waking = true
	p.after(p.busyUntil-p.now, func() {
		for len(p.queue) > 0 && p.free() {
			e := p.queue[0]
			p.queue = p.queue[1:]
			p.occupy(eventCost)
			e.run()
		}
		p.waking = false
		p.wake()
	})
}

// starve makes all work so many times slower.
func (p *process) starve(times int) (undo func()) {
	p.tracef("%s is %d times slower", p.name, times)
	return together(add(&p.starved, times), func() {
		p.busyUntil, p.waking = min(p.busyUntil, p.now+ms), false // it was to wake when the slow work ended
		p.awaitBacklog()
	})
}

// awaitBacklog keeps a process from counting as healthy until it has done what a fault left in its
// queue. Work that it makes for itself from then on is no excuse.
func (p *process) awaitBacklog() {
	if len(p.queue) > 0 {
		p.draining++
		p.queue = append(p.queue, event{run: func() { p.draining-- }})
		p.wake()
	}
}
