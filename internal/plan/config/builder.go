package config

import (
	"maps"
	"slices"
)

// Builder makes the clusters that a node follows, one after another, while its nodes stay the same. They share their nodes, and
// each channel that has not changed, with its placement. So a change costs little however large the cluster is, and
// a listener can tell an unchanged channel by its pointer. A Builder is not safe for concurrent use, but what it returns is.
type Builder struct {
	nodes   *Cluster
	ladders *ladders
	last    map[*Channel]*placement // of the last cluster's copies, by the channel that was given
}

// NewBuilder takes a placed cluster with no channels.
func NewBuilder(nodes *Cluster) *Builder { return &Builder{nodes: nodes, ladders: newLadders()} }

// WithChannels returns a placed cluster with copies of some channels, which must not be changed afterwards.
func (b *Builder) WithChannels(channels []*Channel) *Cluster {
	next, nodes := *b.nodes, b.nodes.index
	x := &index{
		named: maps.Clone(nodes.named), stores: nodes.stores, packagers: nodes.packagers,
		channels: make(map[uint64]*Channel, len(channels)), placements: make(map[uint64]*placement, len(channels)),
	}
	before := b.last
	next.Channels = slices.Grow(next.Channels[:0:0], len(channels))
	b.last = make(map[*Channel]*placement, len(channels))
	for _, given := range channels {
		p := before[given]
		if p == nil {
			p = newPlacement(new(*given))
			b.ladders.share(p.channel)
		}
		ch := p.channel
		b.last[given], x.placements[p.id] = p, p
		next.Channels, x.channels[p.id] = append(next.Channels, ch), ch
		for _, name := range p.groups {
			g := x.group(name)
			if len(g.Channels) == 0 {
				g = &Group{Name: name, Stores: g.Stores, Encoders: g.Encoders, Packagers: g.Packagers}
				x.named[name] = g
			}
			g.Channels = append(g.Channels, ch)
		}
	}
	for _, g := range nodes.groups {
		x.groups = append(x.groups, x.named[g.Name])
	}
	next.index, next.Retention = x, max(next.Retention, next.twoWindows())
	return &next
}
