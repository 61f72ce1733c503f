package rebalance

// This file says when a channel can move with no gap, and makes the move.

import (
	"slices"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// storesOf is a channel's stores at the time of this round's moves.
type storesOf struct {
	names, groups [outcome.Sites]string
	changing      [outcome.Sites]bool // within spacing of that time
}

// moveTime is when a new store takes over. It has linked to the channel's other nodes by then.
func (r *round) moveTime() time.Time { return r.now.Add(config.MinNotice) }

func (r *round) storesOf(ch *config.Channel) *storesOf {
	if r.stores[ch.Name] != nil {
		return r.stores[ch.Name]
	}
	s, c := new(storesOf), r.room.Nodes
	for site := range outcome.Site(outcome.Sites) {
		tenures := c.Tenures(site, ch)
		s.names[site] = tenures.At(ch.SlotFrom(r.moveTime())).Store
		s.groups[site] = c.Store(s.names[site]).Group
		s.changing[site] = slices.ContainsFunc(tenures[1:], func(t config.Tenure) bool { return ch.Start(t.From).Sub(r.moveTime()).Abs() < spacing })
	}
	r.stores[ch.Name] = s
	return s
}

type readiness int

const (
	unknown readiness = iota
	unable
	soon // once spacing has passed since another of its moves
	ready
)

func (r *round) readiness(p *pool, c *candidate) readiness {
	switch {
	case c.readiness != unknown:
	case p.role != packagers:
		c.readiness, c.waitsFor = r.readinessAtSite(p, c.Channel)
	case !r.records[c.holders[0]].isSteady() && !r.records[c.holders[1]].isSteady():
		c.readiness, c.waitsFor = unable, "one of its owners to be well"
	case r.movedWithin(c.Name, p.poolID, spacing):
		c.readiness = soon
	default:
		c.readiness = ready
	}
	return c.readiness
}

// readinessAtSite demands that the other two sites are undisturbed, since they carry the channel alone for a slot or two.
func (r *round) readinessAtSite(p *pool, ch *config.Channel) (result readiness, waitsFor string) {
	_, isLeftAlone := r.leftAlone[ch.Name]
	isStarting := ch.Start(ch.First).Sub(r.now).Abs() < spacing
	switch {
	case isStarting || ch.SlotFrom(r.now.Add(spacing)) >= ch.End:
		return unable, ""
	case isLeftAlone:
		return unable, "its three stores to vote, and another site to be fed"
	case p.role == stores && ch.Assigned.IsHalfSpent(p.site):
		return unable, "the stores that it has left to free its slots"
	}
	s, result := r.storesOf(ch), ready
	for site := range outcome.Site(outcome.Sites) {
		if !r.records[s.names[site]].isSteady() {
			return unable, s.names[site] + " to be well"
		}
		if site != p.site && !r.hasSteadyEncoder(ch, site) {
			return unable, r.room.Nodes.EncoderOf(site, ch) + " to be well"
		}
		encoderIsNew := r.movedWithin(ch.Name, poolID{role: encoders, site: site}, spacing)
		if s.changing[site] && (site != p.site || p.role == stores) || encoderIsNew && (site != p.site || p.role == encoders) {
			result = soon
		}
	}
	return result, ""
}

// hasSteadyEncoder is true of a site where the cluster has no encoder to answer for.
func (r *round) hasSteadyEncoder(ch *config.Channel, site outcome.Site) bool {
	if !ch.IsCutByCluster() {
		return true
	}
	encoder := r.room.Nodes.EncoderOf(site, ch)
	return encoder == "" || r.records[encoder].isSteady()
}

func (r *round) movedWithin(channel string, pool poolID, d time.Duration) bool {
	at, moved := r.moved[membership{channel, pool}]
	return moved && r.now.Sub(at) < d
}

// move counts a channel as another node's for the rest of the round, and makes that so if it is ready.
// One that is not keeps others from taking its place, so that all its sites follow to the same group.
func (r *round) move(p *pool, c *candidate, from, to *node, reason string) {
	p.taken[c.Name], p.moves, from.moves, to.moves = true, p.moves+1, from.moves+1, to.moves+1
	from.booked, to.booked = from.booked-c.need.Cores, to.booked+c.need.Cores
	r.room.Give(to.name, c.need)
	if r.readiness(p, c) != ready {
		return
	}
	r.moved[membership{c.Name, p.poolID}] = r.now
	to.unseen += (r.costFactor(from) - 1) * c.need.Cores
	move := draft.Reassignment{Channel: c.Name, Site: p.site, From: r.moveTime(), Reason: reason}
	switch p.role {
	case stores:
		s := r.storesOf(c.Channel)
		move.Store, s.names[p.site], s.groups[p.site], s.changing[p.site] = to.name, to.name, to.group, true
		r.moves.Reassignments = append(r.moves.Reassignments, move)
	case encoders:
		move.Encoder = to.name
		r.moves.Reassignments = append(r.moves.Reassignments, move)
	case packagers:
		owners := c.holders
		owners[slices.Index(owners[:], from.name)] = to.name
		if swapped(owners) == c.home && !r.records[c.home[0]].onProbation() {
			owners = c.home
		}
		r.handOver(p, c, owners, reason)
	}
}

func (r *round) handOver(p *pool, c *candidate, owners [2]string, reason string) {
	p.taken[c.Name], r.moved[membership{c.Name, p.poolID}] = true, r.now
	r.moves.Handovers = append(r.moves.Handovers, draft.Handover{Channel: c.Name, Region: p.region, Owners: owners, Reason: reason})
}

func swapped(owners [2]string) [2]string { return [2]string{owners[1], owners[0]} }

// affinity is higher for a node that is closer to a channel's other nodes. A channel whose nodes are of one group needs no links
// but that group's, and shares its fate with fewer machines.
func (r *round) affinity(p *pool, n *node, c *candidate) (score int) {
	s := r.storesOf(c.Channel)
	for site, group := range s.groups {
		if group == n.group && (p.role != stores || site != int(p.site)) {
			score++
		}
	}
	if p.role == encoders && n.beside == s.names[p.site] {
		score++
	}
	return score
}

// IsSafe reports whether a channel can do without one site for a moment, by the word of the store that the plan names at each.
// All three must be voting, so an earlier move has been decided. The site must not be the only one that is fed.
func IsSafe(move draft.Reassignment, says [outcome.Sites]draft.StoreSays) bool {
	site := move.Site
	others := slices.Delete(slices.Clone(says[:]), int(site), int(site)+1)
	abstains := func(s draft.StoreSays) bool { return !s.Voting || s.Held }
	return !slices.ContainsFunc(says[:], abstains) && (others[0].Fed || others[1].Fed || !says[site].Fed)
}
