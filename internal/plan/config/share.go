package config

import (
	"maps"
	"slices"
	"sync"

	"lockstep/internal/outcome"
)

// Share is the part of a cluster that one store or packager deals with all the time. It must not be changed.
type Share struct {
	// Channels, for a store, are those of its group, since it may hold or be sent slots of any of them.
	// For a packager, they are those of which it is an owner.
	Channels []*Channel
	// Stores, for a store, are those of its group, with itself; those that may share a voter set with it; and at its own site,
	// those of every group that its channels touch, to which it may pass uploads on. For a packager, they are the voters of its channels.
	Stores []Store
	// Packagers, for a store, are the owners of the channels that it votes on. Any other may link to it too.
	Packagers []Packager
}

// shares remembers each Share, so that it is worked out once and not under the lock that votes wait for.
type shares struct {
	mu    sync.Mutex
	known map[string]*Share
}

// ShareOf returns the named node's share, which is empty unless it is a store or a packager. Each list
// has the same order at every call.
func (c *Cluster) ShareOf(node string) *Share {
	c = c.placedCopy()
	all := &c.index.shares
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.known[node] == nil {
		share := new(Share)
		if s := c.Store(node); s != nil {
			share = c.storeShare(s)
		} else if p := c.Packager(node); p != nil {
			share = c.packagerShare(p)
		}
		if all.known == nil {
			all.known = map[string]*Share{}
		}
		all.known[node] = share
	}
	return all.known[node]
}

func (c *Cluster) storeShare(s *Store) *Share {
	share := &Share{Channels: c.Group(s.Group).Channels}
	groups, fellows, owners := map[string]bool{s.Group: true}, map[string]bool{}, map[string]bool{}
	for _, ch := range share.Channels {
		for _, name := range ch.Groups() {
			groups[name] = true
		}
		if members := c.possibleMembers(ch); slices.Contains(members, s.Name) {
			for _, name := range members {
				fellows[name] = true
			}
		}
		if slices.Contains(c.Voters(ch), s.Name) {
			for _, region := range c.Regions {
				for _, name := range c.Owners(region.Name, ch) {
					owners[name] = true
				}
			}
		}
	}
	// An idle link to another site costs as much as several channels, in heartbeats. An older store expects one from each of these groups' stores.
	isStranger := func(other Store) bool {
		needsLink := other.Group == s.Group || fellows[other.Name] || !c.Gate.Writes(outcome.Accounted)
		return other.Site != s.Site && !needsLink
	}
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		g := c.Group(name)
		share.Stores = append(share.Stores, slices.DeleteFunc(g.AllStores(), isStranger)...)
		for _, p := range g.Packagers {
			if owners[p.Name] {
				share.Packagers = append(share.Packagers, *p)
			}
		}
	}
	return share
}

// possibleMembers is Voters, and the stores that a later assignment or a sooner end has left with no slot. A store is admitted
// ahead of its first slot, so one of those may be on the last voter set, and with a site away the next one needs its vote.
func (c *Cluster) possibleMembers(ch *Channel) []string {
	names := c.Voters(ch)
	if len(ch.Moves)+len(ch.Assigned.Stores) == 0 {
		return names // any others are of the same group
	}
	for _, a := range ch.Assigned.Stores {
		names = append(names, a.Store)
	}
	home := *ch
	home.Assigned, home.End = Assignments{}, Forever
	for site := range outcome.Site(outcome.Sites) {
		for _, t := range c.tenures(site, &home) {
			names = append(names, t.Store)
		}
	}
	return names
}

func (c *Cluster) packagerShare(p *Packager) *Share {
	share, voters := new(Share), map[string]bool{}
	for _, ch := range c.Group(p.Group).Channels {
		if owners := c.Owners(p.Region, ch); slices.Contains(owners[:], p.Name) {
			share.Channels = append(share.Channels, ch)
			for _, name := range c.Voters(ch) {
				voters[name] = true
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(voters)) {
		share.Stores = append(share.Stores, *c.Store(name))
	}
	return share
}
