package config

import "slices"

// OwnerAssignment gives a channel two owners in one region, of any group, in place of those that its own group would give it.
type OwnerAssignment struct {
	Packagers [2]string `json:"packagers"` // first owner first
	// Region and Groups are the packagers'; see Cluster.Resolve.
	Region string    `json:"-"`
	Groups [2]string `json:"-"`
}

// Owners returns the two packagers of a region that follow and record a channel, first owner first.
// The second is "" if the channel's group has only one packager there.
func (c *Cluster) Owners(region string, ch *Channel) [2]string {
	for _, a := range ch.Assigned.Owners {
		if a.Region == region && c.inRegion(region, a.Packagers) { // a channel that was looked up may be older than the nodes
			return a.Packagers
		}
	}
	return c.HomeOwners(region, ch)
}

// HomeOwners returns those that a channel's group gives it, whatever is assigned.
func (c *Cluster) HomeOwners(region string, ch *Channel) (owners [2]string) {
	var names []string
	for _, p := range c.nodesOf(ch.LastGroup()).Packagers {
		if p.Region == region {
			names = append(names, p.Name)
		}
	}
	for i := range owners {
		owners[i] = Rendezvous(ch.Name, names)
		names = slices.DeleteFunc(names, func(name string) bool { return name == owners[i] })
	}
	return owners
}

// inRegion reports whether a region has both of two owners, of which the second may be "".
func (c *Cluster) inRegion(region string, owners [2]string) bool {
	isThere := func(name string) bool { return c.Packager(name) != nil && c.Packager(name).Region == region }
	return isThere(owners[0]) && (owners[1] == "" || isThere(owners[1]))
}

// resolveOwners is that part of Resolve. If either of two owners has left, their region is the group's again.
func (c *Cluster) resolveOwners(all []OwnerAssignment) (resolved []OwnerAssignment) {
	for _, a := range all {
		first := c.Packager(a.Packagers[0])
		if first == nil || !c.inRegion(first.Region, a.Packagers) {
			continue
		}
		a.Region, a.Groups = first.Region, [2]string{first.Group, first.Group}
		if a.Packagers[1] != "" {
			a.Groups[1] = c.Packager(a.Packagers[1]).Group
		}
		resolved = append(resolved, a)
	}
	return resolved
}

// WithOwners returns a channel's assignments with other owners in a region.
func (c *Cluster) WithOwners(ch *Channel, region string, owners [2]string) Assignments {
	all := ch.Assigned
	all.Owners = slices.DeleteFunc(slices.Clone(all.Owners), func(a OwnerAssignment) bool { return a.Region == region })
	if owners != c.HomeOwners(region, ch) {
		all.Owners = append(all.Owners, OwnerAssignment{Packagers: owners})
	}
	return c.Resolve(all)
}

// HasHandedOver reports whether another packager has a channel that this one's group would give it.
func (c *Cluster) HasHandedOver(p *Packager) bool {
	return slices.ContainsFunc(c.Group(p.Group).Channels, func(ch *Channel) bool {
		home, owners := c.HomeOwners(p.Region, ch), c.Owners(p.Region, ch)
		return slices.Contains(home[:], p.Name) && !slices.Contains(owners[:], p.Name)
	})
}
