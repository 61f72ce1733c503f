package config

import "slices"

// Member returns the store that holds a site's copy of the control log: the one that says so, or else the first.
func (s Site) Member() Store {
	return s.Stores[max(0, slices.IndexFunc(s.Stores, func(s Store) bool { return s.Member }))]
}

// Successors returns the site's other stores, in the order in which they would replace its member. Those on its host come last.
func (s Site) Successors() []Store {
	var apart, beside []Store
	member := s.Member()
	for _, other := range s.Stores {
		switch {
		case other.Name == member.Name:
		case other.SharesHost(member):
			beside = append(beside, other)
		default:
			apart = append(apart, other)
		}
	}
	return append(apart, beside...)
}

// OnlyForControl reports whether the group has nothing but members of the control log. It then carries no channels, and needs
// neither packagers nor a store at every site.
func (g *Group) OnlyForControl() bool {
	stores := g.AllStores()
	return len(stores) > 0 && len(g.Packagers) == 0 && len(g.Channels) == 0 && !slices.ContainsFunc(stores, func(s Store) bool { return !s.Member })
}

func checkOneMember(site *Site, where value) {
	members := slices.DeleteFunc(slices.Clone(site.Stores), func(s Store) bool { return !s.Member })
	if len(members) > 1 {
		where.failf("%s has one member, and both %s and %s say that they are", site.Name, members[0].Name, members[1].Name)
	}
}
