// Package rebalance decides the moves that keep a cluster's load even, that empty a drained node, and that relieve a dead or slow packager.
// Package mend replaces failed stores and encoders.
//
// It works on pools: the stores of one site, its encoders, or the packagers of one region. A channel moves only within a pool. For example,
// a group of new machines joins two that have 60 channels each. After a minute, Ashford's new store takes 8 channels in each round until it has 40.
// Thirty seconds after each move, Brennan Point's takes the same channel, and then Coralline's, so the channel ends up on one group's machines again.
//
// Nothing here reads a clock or does I/O.
package rebalance

import (
	"maps"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/load"
	"lockstep/internal/plan/config"
)

const (
	// DecideEvery is how often Observe and Decide are to be called.
	DecideEvery = load.ReportEvery
	// RoundEvery is the time between rounds of the moves that can wait. In one round a node gives or takes at most
	// MovesPerNode channels, and a pool has at most MovesPerPool moves.
	RoundEvery                 = 5 * time.Second
	MovesPerNode, MovesPerPool = 8, 64
	// reliefPerPool bounds the channels that a region's failed packagers hand over at one call of Decide.
	reliefPerPool = 250

	// spacing is the least time between a channel's moves at two sites, or of both its owners in a region.
	spacing = config.StoreChangeSpacing
	// stayFor is how long a channel stays on a node before load may move it on.
	stayFor = 10 * time.Minute
	// leaveAloneFor is how long Hold leaves a channel alone.
	leaveAloneFor = 2 * time.Minute
)

// Moves is what Decide finds to be due.
type Moves struct {
	Reassignments []draft.Reassignment
	Handovers     []draft.Handover
}

// Balancer decides on moves. The zero Balancer is ready.
type Balancer struct {
	records map[string]*record // by node
	inTouch time.Duration      // for how long this member has heard most nodes

	leadsSince, roundAt, decidedAt time.Time
	moved                          map[membership]time.Time // within stayFor
	leftAlone                      map[string]time.Time     // by channel, within leaveAloneFor
	stuck                          map[string]string
}

// membership is a channel's place in one pool.
type membership struct {
	channel string
	pool    poolID
}

// LeaveAlone leaves a channel's stores and encoders alone for a while. It is for one whose stores have said that a move is unsafe.
func (b *Balancer) LeaveAlone(channel string, now time.Time) { b.leftAlone[channel] = now }

// Stuck returns why a drained, failed or overbooked node's channels cannot be moved, by node. The map is never changed.
func (b *Balancer) Stuck() map[string]string { return b.stuck }

// Decide returns the moves that are due. Only the log's leader calls it, after Observe.
func (b *Balancer) Decide(room *load.Room) Moves {
	now := room.Now()
	if now.Sub(b.decidedAt) > spacing { // another member has led meanwhile, and may have just moved an encoder
		b.leadsSince, b.moved, b.leftAlone = now, map[membership]time.Time{}, map[string]time.Time{}
	}
	b.decidedAt = now
	r := &round{Balancer: b, room: room, now: now, stores: map[string]*storesOf{}, stuck: map[string]string{}}
	isDue := now.Sub(b.roundAt) >= RoundEvery && now.Sub(b.leadsSince) >= spacing
	byItself := !room.Nodes.ManualPlacement
	for _, p := range r.pools() {
		if !room.Yield() {
			return Moves{}
		}
		if byItself {
			r.relieve(p)
		}
		if isDue {
			r.drain(p)
		}
		if isDue && byItself {
			r.shed(p)
			r.sendHome(p)
			r.even(p)
			r.makeRoom(p)
		}
	}
	if isDue {
		b.roundAt, b.stuck = now, r.stuck
		maps.DeleteFunc(b.moved, func(_ membership, at time.Time) bool { return now.Sub(at) > stayFor })
		maps.DeleteFunc(b.leftAlone, func(_ string, at time.Time) bool { return now.Sub(at) > leaveAloneFor })
	}
	return r.moves
}

// round is one call of Decide.
type round struct {
	*Balancer
	room *load.Room
	now  time.Time

	stores map[string]*storesOf // by channel, with this round's moves
	stuck  map[string]string
	moves  Moves
}
