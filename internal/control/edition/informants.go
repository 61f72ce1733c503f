package edition

import (
	"slices"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// informants returns the stores that a node asks about the cluster file. Their number does not grow with
// the cluster: they are those of its own group and share and, for a store, one in each of three other
// groups. A node with no group, such as the source, asks the first.
func informants(c *config.Cluster, name string) []config.Store {
	groups, own := c.Groups(), groupOf(c, name)
	var stores []config.Store
	if s := c.Store(name); s != nil {
		// Group i asks groups 3i+1 to 3i+3. After k steps that reaches 3^k groups in a row, so a file
		// crosses a thousand groups in seven. Each site's store asks different ones, so no site is needed.
		for k := range outcome.Sites {
			other := groups[(outcome.Sites*slices.Index(groups, own)+k+1)%len(groups)]
			theirs := other.Stores[(int(s.Site)+k)%outcome.Sites]
			stores = append(stores, theirs[len(theirs)-1])
		}
	}
	return distinct(slices.Concat(own.AllStores(), c.ShareOf(name).Stores, stores))
}

func groupOf(c *config.Cluster, name string) *config.Group {
	if s := c.Store(name); s != nil {
		return c.Group(s.Group)
	}
	if p := c.Packager(name); p != nil {
		return c.Group(p.Group)
	}
	groups := c.Groups()
	return groups[max(0, slices.IndexFunc(groups, func(g *config.Group) bool { return hasEncoder(g, name) }))]
}

func hasEncoder(g *config.Group, name string) bool {
	return slices.ContainsFunc(slices.Concat(g.Encoders[:]...), func(e config.Encoder) bool { return e.Name == name })
}

func distinct(stores []config.Store) []config.Store {
	seen := map[string]bool{}
	return slices.DeleteFunc(stores, func(s config.Store) bool {
		again := seen[s.Name]
		seen[s.Name] = true
		return again
	})
}

// toCount returns the stores that the named node must ask as well, to find out whether its pending file
// is in force. The first voter set that the file concerns counts for the whole cluster, and the rest hear
// from it. Two of that voter set have to be running anyway.
func (s State) toCount(name string) (stores []config.Store) {
	if s.Pending == nil || len(s.Pending.concerned) == 0 || !slices.Contains(s.Pending.concerned[0][:], name) {
		return nil
	}
	for _, voterSet := range s.Pending.concerned {
		for _, voter := range voterSet {
			if store := s.InUse.cluster.Store(voter); store != nil {
				stores = append(stores, *store)
			}
		}
	}
	return distinct(stores)
}

// twoOfEach reports whether two voters of every voter set say something.
func (heard Reports) twoOfEach(voterSets []config.VoterSet, says func(Report) bool) bool {
	for _, voterSet := range voterSets {
		count := 0
		for _, name := range voterSet {
			if r, ok := heard[name]; ok && says(r) {
				count++
			}
		}
		if count < 2 {
			return false
		}
	}
	return true
}
