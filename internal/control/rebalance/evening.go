package rebalance

// This file has the moves that a channel could do without. None of them undoes another: each leaves its taker
// no busier than its giver was, and a node that has shed load is on probation.

import (
	"fmt"
	"slices"
	"time"

	"lockstep/internal/control/load"
	"lockstep/internal/plan/config"
)

const (
	// uneven is how many times another's share a node must have before it gives that one a channel.
	uneven = 1.2
	// comfortable is the share of its cores up to which these moves fill a node. The rest of load.MostBusy is for new channels and failures.
	comfortable = 0.6
	// worthMoving is how long a channel must still have to run.
	worthMoving = 5 * time.Minute
	// shedEvery lets a node's average processor time show what it has shed, before it sheds more.
	shedEvery = time.Minute
	// rounding is far less than any channel's cores, and more than the error of a sum of them.
	rounding = 1e-5
)

func (n *node) isWilling() bool { return n.isProven() && n.moves < MovesPerNode }

// even moves channels from the busiest nodes to the idlest.
func (r *round) even(p *pool) {
	givers := slices.DeleteFunc(slices.Clone(p.nodes), func(n *node) bool { return !n.isSteady() || n.drained })
	for len(givers) > 0 && p.moves < MovesPerPool {
		busiest := slices.MaxFunc(givers, byShare)
		if busiest.moves >= MovesPerNode || !r.evenOnce(p, busiest) {
			givers = slices.DeleteFunc(givers, func(n *node) bool { return n == busiest })
		}
	}
}

func (r *round) evenOnce(p *pool, from *node) (moved bool) {
	for _, to := range p.takers((*node).isProven) {
		if from.share(0) <= uneven*to.share(0) {
			return false
		}
		c := r.choose(p, from, to, func(need float64) bool { return to.share(need) < from.share(-need/2) })
		if c == nil {
			continue
		}
		if to.moves < MovesPerNode { // otherwise it waits for the next round, where a busier taker would have to pass the channel on
			r.move(p, c, from, to, fmt.Sprintf("evening out: %s has %.3g%% of its cores booked, and %s %.3g%%", from.name, 100*from.share(0), to.name, 100*to.share(0)))
			return true
		}
		return false
	}
	return false
}

// shed takes channels off a node that is measured to use more of its cores than it should.
func (r *round) shed(p *pool) {
	for _, from := range p.nodes {
		busy, cost := r.room.Health(from.name).Busy, r.costFactor(from)
		excess := min(busy, r.room.Expected(from.name, load.Moment(r.now)).Cores) - load.MostBusy*from.cores
		if p.role == packagers || excess <= 0 || from.fit < shedEvery { // a packager's load is its viewers'
			continue
		}
		for _, to := range p.takers((*node).isWilling) {
			for excess > 0 && to != from && max(from.moves, to.moves) < MovesPerNode && p.moves < MovesPerPool {
				c := r.choose(p, from, to, func(need float64) bool { return need+rounding < from.booked })
				if c == nil {
					break
				}
				r.move(p, c, from, to, fmt.Sprintf("%s uses %.2f of its %.3g cores", from.name, busy, from.cores))
				excess -= cost * c.need.Cores
			}
		}
		if from.moves > 0 {
			from.fail()
		}
	}
}

// costFactor is how many times their estimate a node's channels are measured to cost, and at least 1.
func (r *round) costFactor(n *node) float64 {
	now := load.Moment(r.now)
	booked := r.room.Peak(n.name, now).Cores
	if booked == 0 {
		return 1
	}
	return r.room.Expected(n.name, now).Cores / booked
}

// choose returns the channel that is best moved between two nodes, or nil. helps says whether moving so many cores would be a gain.
func (r *round) choose(p *pool, from, to *node, helps func(cores float64) bool) (best *candidate) {
	var bestScore int
	cost := r.costFactor(from)
	for _, c := range r.channelsOf(p, from) {
		if c.pinned && to.group != c.homeGroup || !helps(c.need.Cores) || r.movedWithin(c.Name, p.poolID, stayFor) || !r.accepts(p, to, c) || !r.mayMove(p, c) {
			continue
		}
		score := 2*(r.affinity(p, to, c)-r.affinity(p, from, c)) + int(c.readiness)
		if (best == nil || score > bestScore || score == bestScore && c.need.Cores > best.need.Cores) && r.isComfortable(to, c, cost) {
			best, bestScore = c, score
		}
	}
	return best
}

// isTied reports whether a channel's outside encoder knows only one store's address. It would go on sending there, and then depend on two stores.
func (r *round) isTied(p *pool, c *candidate) bool {
	return p.role == stores && !c.IsCutByCluster() && r.room.Nodes.Sites[p.site].Ingest == ""
}

// mayMove reports whether load is reason enough to move a channel.
func (r *round) mayMove(p *pool, c *candidate) bool {
	return !r.isTied(p, c) && c.First <= c.SlotAt(r.now) && c.SlotFrom(r.now.Add(worthMoving)) < c.End && r.readiness(p, c) != unable
}

func (r *round) isComfortable(n *node, c *candidate, costFactor float64) bool {
	rest := load.Rest(c.Channel, r.now)
	cores := r.room.Expected(n.name, rest).Cores + n.unseen + costFactor*c.need.Cores
	if c.First > c.SlotAt(r.now) && r.room.Admits(n.name, rest, c.need) != nil {
		return false // makeRoom would move it on
	}
	return cores <= comfortable*n.cores && r.room.Fits(n.name, rest, c.need) == nil
}

// sendHome gives channels back to their group's nodes, as after a failure or a drain.
func (r *round) sendHome(p *pool) {
	named := map[string]*node{}
	for _, n := range p.nodes {
		named[n.name] = n
	}
	for _, name := range r.awayFromHome(p) {
		c := r.candidate(p, r.room.Active[name])
		if p.taken[name] || p.moves >= MovesPerPool || c.holders == c.home {
			continue
		}
		from, to := named[firstNotIn(c.holders, c.home)], named[firstNotIn(c.home, c.holders)]
		if to == nil || from == nil || !to.isWilling() || to.drained || to.leaving || from.moves >= MovesPerNode {
			continue
		}
		reason := "it goes back to " + to.name + ", which its group gives it"
		switch {
		case c.holders == swapped(c.home) && r.readiness(p, c) == ready:
			to.moves, p.moves = to.moves+1, p.moves+1
			r.handOver(p, c, c.home, reason)
		case r.belongsAtHome(p, c, from, to) && r.accepts(p, to, c) && r.readiness(p, c) == ready && r.isComfortable(to, c, 1):
			r.move(p, c, from, to, reason)
		}
	}
}

// belongsAtHome reports whether a channel is away only because it had to be, or its home has the room now.
func (r *round) belongsAtHome(p *pool, c *candidate, from, home *node) bool {
	return r.isTied(p, c) || c.pinned && from.group != c.homeGroup || home.share(c.need.Cores) < from.share(-c.need.Cores/2)
}

// awayFromHome returns the names of the channels that have an assignment in a pool, in order.
func (r *round) awayFromHome(p *pool) (names []string) {
	for name, ch := range r.room.Active {
		a := &ch.Assigned
		switch {
		case p.role == stores && slices.ContainsFunc(a.Stores, func(s config.Assignment) bool { return s.Site == p.site }),
			p.role == encoders && a.Encoders[p.site] != "",
			p.role == packagers && slices.ContainsFunc(a.Owners, func(o config.OwnerAssignment) bool { return o.Region == p.region }):
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// firstNotIn returns the first of a pair that another pair lacks, or else the first.
func firstNotIn(pair, other [2]string) string {
	if slices.Contains(other[:], pair[0]) && !slices.Contains(other[:], pair[1]) {
		return pair[1]
	}
	return pair[0]
}
