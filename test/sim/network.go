package sim

import (
	"time"

	"lockstep/internal/protocol/wire"
)

// route is the way from one place to another. Faults stack, so each is a count or a sum.
type route struct {
	delay  time.Duration
	cuts   int
	slower time.Duration // a random extra of up to this much, which also reorders
	loss   int           // percent
	repeat int           // percent
	thin   int           // it carries less than the channels need
	flaps  int
}

// network joins the places.
type network [][]route

func newNetwork(places int, farthest time.Duration, d dice) network {
	n := make(network, places)
	for a := range n {
		n[a] = make([]route, places)
		for b := range a {
			delay := d.between(ms, farthest)
			n[a][b].delay, n[b][a].delay = delay, delay
		}
		n[a][a].delay = ms / 4
	}
	return n
}

// open reports whether a connection, which needs both directions, works between two places.
func (n network) open(a, b int) bool { return n[a][b].cuts == 0 && n[b][a].cuts == 0 }

// sound reports whether a route does its job. One that only repeats envelopes does.
func (r *route) sound() bool { return *r == route{delay: r.delay, repeat: r.repeat} }

func (n network) sound(a, b int) bool { return n[a][b].sound() && n[b][a].sound() }

// transit is how long one trip takes.
func (w *world) transit(from, to int) time.Duration {
	r := &w.net[from][to]
	if r.slower == 0 {
		return r.delay
	}
	return r.delay + w.dice.skewed(0, r.slower)
}

// Send is the cores' way to a peer. An envelope on its way may outlive its sender or its link.
func (p *process) Send(to string, envelope []byte) {
	header, items, err := wire.Open(envelope)
	if err != nil {
		p.failf("bad envelope", "%s to %s: %v", p.name, to, err)
	}
	p.fold(envelope)
	peer := p.processes[to]
	envelope = p.asReadBy(peer, header, envelope)
	if s, ok := p.node.(*storeNode); ok {
		s.checkSaid(peer.place, header, items)
		s.ambush.watch(s.site, items)
	}
	if crossesSites(p.place, peer.place) {
		p.messages += int64(len(items))
	}
	work := time.Duration(len(items)) * messageCost
	p.spend(work)
	r, incarnation := &p.net[p.place][peer.place], p.incarnation
	deliver := func() {
		if !p.ordered && (r.cuts > 0 || !p.up || p.incarnation != incarnation) && p.dice.chance(0.5) {
			return
		}
		if s, ok := p.node.(*storeNode); ok && p.incarnation == incarnation {
			s.noteWitness(peer, header)
		}
		if reader, ok := peer.node.(*packagerNode); ok {
			reader.checkRows(items)
		}
		peer.spend(work)
		peer.node.receive(p.name, envelope)
	}
	var sent bool
	if p.ordered {
		sent = p.connections[peer].send(p, len(envelope), deliver)
	} else {
		sent = p.sendAlone(peer, len(envelope), deliver)
	}
	if p.trace != nil {
		p.traceItems(p.name, to, items, !sent)
	}
}

// sendAlone is worse than the real links: it may lose, repeat and reorder any envelope.
func (p *process) sendAlone(peer *process, size int, deliver func()) (sent bool) {
	r := &p.net[p.place][peer.place]
	if !peer.up || r.cuts > 0 || p.dice.chance(float64(r.loss)/100) {
		return false
	}
	peer.later(p.carry(p.place, peer.place, size), deliver)
	if p.dice.chance(float64(r.repeat) / 100) {
		peer.later(p.dice.skewed(0, 5*time.Second), deliver)
	}
	return true
}

// exchange is how long a takes to get so many bytes of media from b over a connection, which resends what is lost.
func (w *world) exchange(a, b int, size uint32) time.Duration {
	took := w.carry(a, b, 200) + w.carry(b, a, int(size))
	for w.dice.chance(float64(min(w.net[a][b].loss+w.net[b][a].loss, 90)) / 100) {
		took += retransmit
	}
	return took
}
