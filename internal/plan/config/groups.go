package config

import (
	"slices"
	"time"

	"lockstep/internal/outcome"
)

// Group is the nodes that carry a share of the channels, so that a node's cost follows its group and
// not the cluster. Nodes and channels that name no group form the one named "".
type Group struct {
	Name      string
	Stores    [outcome.Sites][]Store
	Encoders  [outcome.Sites][]Encoder
	Packagers []*Packager // of every region
	Channels  []*Channel  // those that start in it, move into it, or are assigned to one of its stores or packagers
}

// Move takes a channel to another group, one site at a time; see At.
type Move struct {
	From time.Time
	To   string
}

// MoveTakes is how long after a move's From the last site changes its store.
const MoveTakes = (outcome.Sites - 1) * StoreChangeSpacing

// At returns when the channel changes its store at a site.
func (m Move) At(site outcome.Site) time.Time {
	return m.From.Add(time.Duration(site) * StoreChangeSpacing)
}

// Groups returns the names of the groups that the channel passes through or has an assigned store or owner in, each once.
func (ch *Channel) Groups() []string {
	names := []string{ch.Group}
	for _, m := range ch.Moves {
		if !slices.Contains(names, m.To) {
			names = append(names, m.To)
		}
	}
	for _, a := range ch.Assigned.Stores {
		if a.Store != "" && !slices.Contains(names, a.Group) {
			names = append(names, a.Group)
		}
	}
	for _, a := range ch.Assigned.Owners {
		for _, group := range a.Groups {
			if !slices.Contains(names, group) {
				names = append(names, group)
			}
		}
	}
	return names
}

// LastGroup returns the group in which the channel's moves leave it. Its owners are there as soon as the
// file is in force: packagers cast no votes, so they need not wait for a slot.
func (ch *Channel) LastGroup() string {
	if len(ch.Moves) == 0 {
		return ch.Group
	}
	return ch.Moves[len(ch.Moves)-1].To
}

// AllStores returns the group's stores at every site.
func (g *Group) AllStores() []Store { return slices.Concat(g.Stores[:]...) }

// Groups returns every group, in the order in which the file first names them.
func (c *Cluster) Groups() []*Group { return c.lookup().groups }

// Group returns the group with that name, which is empty if the file has none.
func (c *Cluster) Group(name string) *Group { return c.lookup().group(name) }

// Voters returns the names of the stores that may vote on any slot of a channel.
func (c *Cluster) Voters(ch *Channel) (names []string) {
	for site := range outcome.Site(outcome.Sites) {
		for _, t := range c.Lineage(site, ch) {
			if t.Store != "" && !slices.Contains(names, t.Store) {
				names = append(names, t.Store)
			}
		}
	}
	return names
}
