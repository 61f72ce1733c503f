package config

import (
	"slices"

	"lockstep/internal/outcome"
)

// index finds things in a cluster at a cost that does not grow with it.
type index struct {
	groups     []*Group
	named      map[string]*Group
	channels   map[uint64]*Channel
	stores     map[string]*Store
	packagers  map[string]*Packager
	shares     shares
	placements map[uint64]*placement
}

// Place indexes the cluster. Without it every look-up walks the whole file, which suits a program that
// is still putting one together. The cluster must not be changed afterwards, nor a copy of it.
func (c *Cluster) Place() {
	ladders := newLadders()
	for _, ch := range c.Channels {
		ladders.share(ch)
	}
	c.index = c.newIndex(c.Channels)
}

// ladders saves most of what channels take in memory, since most have the same tracks.
type ladders struct {
	known    map[[MaxTracks]Track][]Track
	previous []Track // hashing a ladder costs far more than comparing it
}

func newLadders() *ladders { return &ladders{known: map[[MaxTracks]Track][]Track{}} }

// share gives a channel the tracks of an earlier one that has the same.
func (l *ladders) share(ch *Channel) {
	if !slices.Equal(ch.Tracks, l.previous) {
		var key [MaxTracks]Track
		copy(key[:], ch.Tracks)
		if l.known[key] == nil {
			l.known[key] = ch.Tracks
		}
		l.previous = l.known[key]
	}
	ch.Tracks = l.previous
}

func (c *Cluster) lookup() *index {
	if c.index != nil {
		return c.index
	}
	return c.newIndex(c.Channels)
}

// placedCopy returns the cluster with an index, for work that makes many look-ups.
func (c *Cluster) placedCopy() *Cluster {
	if c.index != nil {
		return c
	}
	placed := *c
	placed.index = c.newIndex(c.Channels)
	return &placed
}

// nodesOf returns a group, of which only the nodes may be used.
func (c *Cluster) nodesOf(group string) *Group {
	if c.index != nil {
		return c.index.group(group)
	}
	return c.newIndex(nil).group(group)
}

func (x *index) group(name string) *Group {
	if g := x.named[name]; g != nil {
		return g
	}
	return &Group{Name: name}
}

func (c *Cluster) newIndex(channels []*Channel) *index {
	x := &index{
		named: map[string]*Group{}, channels: make(map[uint64]*Channel, len(channels)),
		stores: map[string]*Store{}, packagers: map[string]*Packager{}, placements: make(map[uint64]*placement, len(channels)),
	}
	join := func(name string) *Group {
		if x.named[name] == nil {
			x.named[name] = &Group{Name: name}
			x.groups = append(x.groups, x.named[name])
		}
		return x.named[name]
	}
	for site := range outcome.Sites {
		for i, s := range c.Sites[site].Stores {
			g := join(s.Group)
			g.Stores[site], x.stores[s.Name] = append(g.Stores[site], s), &c.Sites[site].Stores[i]
		}
		for _, e := range c.Sites[site].Encoders {
			if g := x.named[e.Group]; g != nil {
				g.Encoders[site] = append(g.Encoders[site], e)
			}
		}
	}
	for _, region := range c.Regions {
		for i := range region.Packagers {
			p := &region.Packagers[i]
			if p.Region != region.Name { // in a cluster that a program has put together
				p = new(*p)
				p.Region = region.Name
			}
			g := join(p.Group)
			g.Packagers, x.packagers[p.Name] = append(g.Packagers, p), p
		}
	}
	for _, ch := range channels {
		p := newPlacement(ch)
		x.channels[p.id], x.placements[p.id] = ch, p
		for _, name := range p.groups {
			g := join(name)
			g.Channels = append(g.Channels, ch)
		}
	}
	return x
}

// Channel returns the channel with that name, or nil.
func (c *Cluster) Channel(name string) *Channel {
	if c.index == nil {
		for _, ch := range c.Channels {
			if ch.Name == name {
				return ch
			}
		}
	} else if ch := c.index.channels[NameID(name)]; ch != nil && ch.Name == name {
		return ch
	}
	if c.others == nil {
		return nil
	}
	ch := c.others(name)
	lacksGroup := func(group string) bool { return len(c.nodesOf(group).Packagers) == 0 }
	if ch == nil || !ch.Archived && slices.ContainsFunc(ch.Groups(), lacksGroup) {
		return nil
	}
	return ch
}

// Also returns a cluster whose Channel finds further channels, if it has their nodes. No list has those.
func (c *Cluster) Also(others func(name string) *Channel) *Cluster {
	wider := *c
	wider.others = others
	return &wider
}

// Store returns the store with that name, or nil.
func (c *Cluster) Store(name string) *Store { return c.lookup().stores[name] }

// Packager returns the packager with that name, or nil.
func (c *Cluster) Packager(name string) *Packager { return c.lookup().packagers[name] }
