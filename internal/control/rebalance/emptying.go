package rebalance

// This file takes every channel off a node: one that is drained, or a packager that has failed.

import (
	"cmp"
	"errors"
	"slices"

	"lockstep/internal/control/load"
	"lockstep/internal/outcome"
)

// relieve hands over the channels of a region's dead and slow packagers.
func (r *round) relieve(p *pool) {
	if p.role != packagers {
		return
	}
	for _, n := range p.nodes {
		h := r.room.Health(n.name)
		if !n.failed || n.fit > 0 {
			continue
		}
		isBetter := func(other *node) bool {
			return other.isSteady() && !other.onProbation() && (isDead(h) || r.room.Health(other.name).Outpaces(h))
		}
		if len(p.takers(isBetter)) > 0 {
			r.relieveOne(p, n, isBetter)
		}
	}
}

// canSpare reports whether a region may do without a slow packager. It may be a channel's audience that makes it slow,
// and that would follow the channel from one packager to the next.
func (p *pool) canSpare(slow *node) bool {
	out := slices.DeleteFunc(slices.Clone(p.nodes), func(n *node) bool { return n != slow && !n.onProbation() })
	return len(out) <= max(1, len(p.nodes)/4)
}

// relieveOne makes a slow packager the second owner of any channel that it must keep. Proxies then fetch nothing from it.
func (r *round) relieveOne(p *pool, n *node, isBetter func(*node) bool) {
	h := r.room.Health(n.name)
	mayLeave := isDead(h) || p.canSpare(n)
	for _, c := range r.channelsOf(p, n) {
		if p.taken[c.Name] || len(p.taken) >= reliefPerPool {
			continue
		}
		takers := p.takers(isBetter)
		secondIsBetter := slices.ContainsFunc(takers, func(other *node) bool { return other.name == c.holders[1] })
		if !mayLeave {
			takers = nil
		}
		to, err := r.refuge(p, c, n.relieversFirst(takers, c))
		switch {
		case err == nil:
			c.readiness = ready
			if !slices.Contains(n.relievers, to.name) {
				n.relievers = append(n.relievers, to.name)
			}
			r.move(p, c, n, to, failure(n.name, h))
		case secondIsBetter && !isDead(h): // it stands in for a dead first owner by itself
			r.handOver(p, c, swapped(c.holders), failure(n.name, h))
		case !errors.Is(err, errNoOther):
			r.stuck[n.name] = err.Error()
		}
	}
}

// relieversFirst reorders takers, which are least busy first. Each further one needs links to the channels' stores, and links
// cost both ends more than channels do. So one that has them goes on taking, up to where evening out would take channels back.
func (n *node) relieversFirst(takers []*node, c *candidate) []*node {
	var linked, others []*node
	for _, t := range takers {
		if slices.Contains(n.relievers, t.name) && t.share(c.need.Cores) <= uneven*takers[0].share(0) {
			linked = append(linked, t)
		} else {
			others = append(others, t)
		}
	}
	return append(linked, others...)
}

// drain empties the nodes that an operator has marked.
func (r *round) drain(p *pool) {
	for _, n := range p.nodes {
		if !n.drained {
			continue
		}
		for _, c := range r.channelsOf(p, n) {
			if n.moves >= MovesPerNode || p.moves >= MovesPerPool || p.taken[c.Name] {
				continue
			}
			if r.readiness(p, c) != ready {
				if c.waitsFor != "" {
					r.stuck[n.name] = cmp.Or(r.stuck[n.name], c.Name+" waits for "+c.waitsFor)
				}
				continue
			}
			to, err := r.refuge(p, c, p.takers((*node).isSteady))
			if err != nil {
				r.stuck[n.name] = err.Error()
			} else if to.moves < MovesPerNode {
				r.move(p, c, n, to, n.name+" is drained")
			}
		}
	}
}

var errNoOther = errors.New("no other node there is well, not drained, and able to take them")

// refuge returns the best of some nodes for a channel that must leave its own.
func (r *round) refuge(p *pool, c *candidate, takers []*node) (best *node, err error) {
	bestScore := -1
	for _, n := range takers {
		score := r.affinity(p, n, c)
		if c.pinned && n.group == c.homeGroup {
			score += 2 * outcome.Sites
		}
		if !n.slow {
			score += 4 * outcome.Sites
		}
		if score <= bestScore || !r.accepts(p, n, c) {
			continue
		}
		shortage := r.room.Fits(n.name, load.Rest(c.Channel, r.now), c.need)
		if shortage == nil {
			best, bestScore = n, score
		}
		err = cmp.Or(err, shortage)
	}
	if best == nil {
		return nil, cmp.Or(err, errNoOther)
	}
	return best, nil
}
