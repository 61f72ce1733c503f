package sim

import (
	"slices"
	"time"
)

// These are package link's.
const silenceLimit, redialEvery = 2 * time.Second, 150 * ms

// retransmit is how long TCP takes to notice a loss.
const retransmit = 200 * ms

// connection is what package link gives two processes: envelopes arrive in order and once, a short
// cut only delays them, and when it breaks, all that is on its way is lost.
type connection struct {
	ends         [2]*process
	incarnations [2]int
	up           bool
	since        time.Duration // while up, when it last worked; while down, when it last could not be dialled
	ways         [2]way        // from each end
}

// way is one direction of a connection.
type way struct {
	queue []packet
	last  time.Duration // when the newest packet arrives
}

type packet struct {
	at      time.Duration
	deliver func()
}

// connect gives a new store or packager a connection to each process that it talks to.
func (w *world) connect(p *process, peers []*process) {
	for _, peer := range peers {
		c := &connection{ends: [2]*process{p, peer}, since: w.now}
		p.connections[peer], peer.connections[p] = c, c
		w.connections = append(w.connections, c)
	}
}

// tend breaks a connection that has been silent for too long, and dials one that is down.
func (c *connection) tend() {
	a, b := c.ends[0], c.ends[1]
	now, works := a.now, a.running() && b.running() && a.net.open(a.place, b.place)
	switch {
	case c.up && (!c.current() || !works && now-c.since > silenceLimit):
		c.reset()
	case c.up == works:
		c.since = now
	case works && now-c.since >= redialEvery:
		c.up, c.since, c.incarnations = true, now, [2]int{a.incarnation, b.incarnation}
	}
}

// current reports whether both ends are still the lives that made the connection.
func (c *connection) current() bool {
	return c.ends[0].up && c.ends[1].up && c.incarnations == [2]int{c.ends[0].incarnation, c.ends[1].incarnation}
}

func (c *connection) reset() {
	if c.up {
		c.ends[0].tracef("the connection of %s and %s breaks", c.ends[0].name, c.ends[1].name)
		c.ends[0].mark("connection broken")
		c.up, c.since, c.ways = false, c.ends[0].now, [2]way{}
	}
}

// send queues an envelope of so many bytes, and reports whether the connection took it.
func (c *connection) send(from *process, size int, deliver func()) bool {
	if !c.up || !c.current() {
		return false
	}
	end := slices.Index(c.ends[:], from)
	way, to := &c.ways[end], c.ends[1-end]
	took := from.carry(from.place, to.place, size)
	for from.dice.chance(float64(min(from.net[from.place][to.place].loss, 90)) / 100) {
		took += retransmit
	}
	way.last = max(way.last, from.now+took)
	from.noteDelay(from.place, to.place, way.last)
	way.queue = append(way.queue, packet{way.last, deliver})
	from.after(way.last-from.now, func() { c.arrive(end) })
	return true
}

// arrive hands over the packets that are due. Those that meet a cut are sent again.
func (c *connection) arrive(end int) {
	way, from, to := &c.ways[end], c.ends[end], c.ends[1-end]
	for len(way.queue) > 0 && way.queue[0].at <= to.now && to.incarnation == c.incarnations[1-end] {
		if to.net[from.place][to.place].cuts > 0 {
			way.queue[0].at = to.now + retransmit
			to.after(retransmit, func() { c.arrive(end) })
			return
		}
		deliver := way.queue[0].deliver
		way.queue = way.queue[1:]
		to.handle(event{incarnation: to.incarnation, run: deliver})
	}
}
