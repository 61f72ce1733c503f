package rebalance

import (
	"cmp"
	"slices"

	"lockstep/internal/control/load"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

type role int

const (
	stores role = iota
	encoders
	packagers
)

type poolID struct {
	role   role
	site   outcome.Site // of stores or encoders
	region string       // of packagers
}

// pool is the nodes that can take each other's channels, as one round has left them so far.
type pool struct {
	poolID
	nodes []*node
	moves int
	taken map[string]bool // the channels that have had their move
}

func newPool(id poolID) *pool { return &pool{poolID: id, taken: map[string]bool{}} }

type node struct {
	*record
	name, group string
	beside      string // an encoder's store
	drained     bool
	leaving     bool // a store that has an `until`, or whose `from` is yet to come

	cores, booked float64 // it has; its channels on air are estimated to use
	duties        float64 // see load.Room.Duties
	moves         int
	channels      []*candidate // nil until they are needed
}

// share goes by bookings and not by processor time, which would have every busy moment of a host move channels.
func (n *node) share(more float64) float64 { return (n.booked + n.duties + more) / n.cores }

func byShare(a, b *node) int { return cmp.Compare(a.share(0), b.share(0)) }

// candidate is a channel of a node that may have to give some up.
type candidate struct {
	*config.Channel
	need      load.Demand
	holders   [2]string // its nodes in the pool; only packagers have a second
	home      [2]string // those that its group would give it
	homeGroup string
	pinned    bool
	readiness readiness
	waitsFor  string // why it is unable, unless that passes by itself
}

// pools returns those that have nodes. Stores come first, since the others follow them.
func (r *round) pools() []*pool {
	c := r.room.Nodes
	var ofStores, others []*pool
	for site := range outcome.Site(outcome.Sites) {
		p, q := newPool(poolID{role: stores, site: site}), newPool(poolID{role: encoders, site: site})
		for _, s := range c.Sites[site].Stores {
			if !c.Group(s.Group).OnlyForControl() {
				r.join(p, &node{name: s.Name, group: s.Group, drained: s.Drain, leaving: !s.Until.IsZero() || s.From.After(r.now)})
			}
		}
		for _, e := range c.Sites[site].Encoders {
			r.join(q, &node{name: e.Name, group: e.Group, drained: e.Drain, beside: e.Beside})
		}
		ofStores, others = append(ofStores, p), append(others, q)
	}
	for _, region := range c.Regions {
		p := newPool(poolID{role: packagers, region: region.Name})
		for _, packager := range region.Packagers {
			r.join(p, &node{name: packager.Name, group: packager.Group, drained: packager.Drain})
		}
		others = append(others, p)
	}
	return slices.DeleteFunc(append(ofStores, others...), func(p *pool) bool { return len(p.nodes) == 0 })
}

func (r *round) join(p *pool, n *node) {
	settled := load.Moment(r.moveTime().Add(config.MaxSegment)) // earlier rounds' moves have taken effect by then
	n.record, n.cores, n.booked = r.records[n.name], max(r.room.Health(n.name).Cores, 1), r.room.Peak(n.name, settled).Cores
	n.duties = r.room.Duties(n.name)
	p.nodes = append(p.nodes, n)
}

// takers returns the nodes that may be given a channel now, least busy first.
func (p *pool) takers(may func(*node) bool) []*node {
	takers := slices.DeleteFunc(slices.Clone(p.nodes), func(n *node) bool { return n.drained || n.leaving || !may(n) })
	slices.SortStableFunc(takers, byShare)
	return takers
}

// channelsOf returns those that a node has or is booked for.
func (r *round) channelsOf(p *pool, n *node) []*candidate {
	if n.channels == nil {
		for _, name := range r.room.Channels(n.name, load.Onward(r.now)) {
			if r.room.Active[name] != nil { // or it is only reserved
				n.channels = append(n.channels, r.candidate(p, r.room.Active[name]))
			}
		}
		n.channels = slices.DeleteFunc(n.channels, func(c *candidate) bool { return !slices.Contains(c.holders[:], n.name) })
	}
	return n.channels
}

func (r *round) candidate(p *pool, ch *config.Channel) *candidate {
	c, slot := r.room.Nodes, ch.SlotFrom(r.moveTime())
	can := &candidate{Channel: ch, pinned: ch.IsPinned(), homeGroup: ch.LastGroup()}
	switch p.role {
	case stores:
		can.need, can.holders[0], can.home[0] = load.StoreDemand(c, ch, slot), r.storesOf(ch).names[p.site], c.HomeStore(p.site, ch, slot)
		can.homeGroup = c.Store(can.home[0]).Group
	case encoders:
		can.need, can.holders[0], can.home[0] = load.EncoderDemand(ch, slot), c.EncoderOf(p.site, ch), c.HomeEncoder(p.site, ch)
		can.homeGroup, can.pinned = c.Encoder(p.site, can.home[0]).Group, can.pinned || ch.Encoders != ""
	case packagers:
		can.need, can.holders, can.home = load.PackagerDemand(ch, slot), c.Owners(p.region, ch), c.HomeOwners(p.region, ch)
	}
	if slot >= ch.End {
		can.need = load.Demand{}
	}
	return can
}

// accepts reports whether a node could do a channel's work, given room.
func (r *round) accepts(p *pool, n *node, c *candidate) bool {
	return !p.taken[c.Name] && !slices.Contains(c.holders[:], n.name) && (p.role != encoders || c.Feed == nil || r.room.Nodes.CanCut(p.site, c.Channel, n.name))
}
