package sim

import "time"

// What a store's work costs, roughly as measured: with them 2,400 tracks take a quarter of a core.
const (
	eventCost   = 10 * time.Microsecond // any call of the core
	messageCost = 3 * time.Microsecond  // one message, sent or received
	copyCost    = 100 * time.Microsecond
)

// lane is a kind of work. A store reads its upload streams and trunks a slice at a time, and lets its messages, syncs
// and timers go between two slices. An outside encoder has a connection for each track, so its uploads queue with those.
type lane uint8

const (
	prompt lane = iota
	uploading
	fetching
	lanes
)

// slice is how long uploads or fetches keep the processor, as under Go's scheduler.
const slice = 10 * ms

// processor is a process's one core. Events that fall due while it is busy wait in order in their lanes,
// which take turns. A timer's next turn is set only when this one runs, so timers never pile up.
type processor struct {
	busyUntil time.Duration
	worked    time.Duration
	stalled   time.Duration // as a node measures that, which misses the first slice of each stall
	queues    [lanes][]event
	turn      lane
	turnEnds  time.Duration // for uploads and fetches
	turnLeft  int           // events, for the prompt lane
	busySince time.Duration
	waited    time.Duration // by the event that is running, in its queue
	waking    bool          // an event of the world will look at the queue
	starved   int           // how many times slower than usual faults make it, less one
	draining  int           // faults that have ended, and whose backlog is still in the queue
}

// spend takes the time for some work on a channel, which stands for weight real ones.
func (p *process) spend(cost time.Duration) { p.occupy(cost * p.weight) }

func (p *process) occupy(cost time.Duration) {
	if p.busyUntil < p.now {
		p.busySince = p.now
	}
	cost *= time.Duration(1 + p.starved)
	p.worked += cost
	p.busyUntil = max(p.busyUntil, p.now) + cost
}

// steal takes the processor away for so long, as a host's other tenants do. Work that is under way ends that much later.
func (p *process) steal(d time.Duration) {
	if p.busyUntil < p.now {
		p.busySince = p.now
	}
	p.busyUntil, p.stalled = max(p.busyUntil, p.now)+d, p.stalled+max(d-slice, 0)
}

// free reports whether the next event may run now. Less than a millisecond is not worth an event.
func (p *process) free() bool { return p.pauses == 0 && p.busyUntil <= p.now+ms }

func (p *process) handle(e event) {
	switch {
	case !p.up || e.incarnation != p.incarnation:
	case p.queued() == 0 && p.free():
		p.waited = 0
		p.occupy(eventCost)
		e.run()
	default:
		e.at = p.now
		if p.oneLane {
			e.lane = prompt
		}
		p.queues[e.lane] = append(p.queues[e.lane], e)
		p.wake()
	}
}

// wake works through the queue as the processor allows.
func (p *process) wake() {
	if p.waking || p.pauses > 0 || p.queued() == 0 {
		return
	}
	p.waking = true
	p.after(p.busyUntil-p.now, func() {
		for p.queued() > 0 && p.free() {
			e := p.next()
			p.waited = p.now - e.at
			p.occupy(eventCost)
			e.run()
		}
		p.waking = false
		p.wake()
	})
}

func (p *process) queued() int {
	return len(p.queues[prompt]) + len(p.queues[uploading]) + len(p.queues[fetching])
}

// next takes the event whose turn it is. There must be one.
func (p *process) next() event {
	for len(p.queues[p.turn]) == 0 || p.turn == prompt && p.turnLeft <= 0 || p.turn != prompt && p.busyUntil >= p.turnEnds {
		p.turn = (p.turn + 1) % lanes
		p.turnLeft, p.turnEnds = len(p.queues[prompt]), max(p.busyUntil, p.now)+slice
	}
	e := p.queues[p.turn][0]
	p.queues[p.turn], p.turnLeft = p.queues[p.turn][1:], p.turnLeft-1
	return e
}

// saturatedFor returns how long the processor has had work waiting, without a break.
func (p *process) saturatedFor() time.Duration {
	if p.queued() == 0 {
		return 0
	}
	return p.now - p.busySince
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
	for l, queue := range p.queues {
		if len(queue) > 0 {
			p.draining++
			p.queues[l] = append(queue, event{run: func() { p.draining-- }})
		}
	}
	p.wake()
}
