package rebalance

import (
	"cmp"
	"fmt"
	"time"

	"lockstep/internal/control/load"
	"lockstep/internal/outcome"
)

// makeRoom moves bookings that have yet to start off a node that could not carry them all. They were accepted far ahead, and
// other nodes have been added since. It comes last in a round, since its moves say nothing of what is on air.
func (r *round) makeRoom(p *pool) {
	for _, from := range p.nodes {
		if !r.room.IsOverbooked(from.name, load.Onward(r.now)) {
			continue
		}
		for _, c := range r.channelsOf(p, from) {
			rest := load.Rest(c.Channel, r.now)
			if from.moves >= MovesPerNode || p.moves >= MovesPerPool || p.taken[c.Name] || c.First <= c.SlotAt(r.now) || !r.room.IsOverbooked(from.name, rest) {
				continue
			}
			to, _ := r.refuge(p, c, p.takers(func(n *node) bool {
				return n.isWilling() && (!c.pinned || n.group == c.homeGroup) && r.room.Admits(n.name, rest, c.need) == nil
			}))
			switch start := c.EarliestStart(); {
			case to != nil && !r.isTied(p, c) && r.readiness(p, c) != unable:
				if r.movedAtAnotherSite(p, c) {
					c.readiness = soon
				}
				r.move(p, c, from, to, from.name+" is overbooked")
				r.room.Give(from.name, load.Demand{Cores: -c.need.Cores, Disk: -c.need.Disk, Segments: -c.need.Segments})
			case start.Sub(r.now) < load.FarAhead:
				why := fmt.Sprintf("it is overbooked when %s starts at %s; see `lockstep load`, and add machines", c.Name, start.UTC().Format(time.RFC3339))
				r.stuck[from.name] = cmp.Or(r.stuck[from.name], why)
			}
		}
	}
}

// movedAtAnotherSite reports whether a booking's store has just changed there. Its tenures do not show when, since all begin at its start.
func (r *round) movedAtAnotherSite(p *pool, c *candidate) bool {
	for site := range outcome.Site(outcome.Sites) {
		if p.role != packagers && site != p.site && r.movedWithin(c.Name, poolID{role: stores, site: site}, spacing) {
			return true
		}
	}
	return false
}
