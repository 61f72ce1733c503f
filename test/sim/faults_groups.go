package sim

import (
	"slices"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// groupFaults move a channel to stores that may not be running when their turn comes.
var groupFaults = []fault{
	{"move to a store that comes late", false, func(w *world, site outcome.Site) func() {
		if w.moveStore(site) == nil {
			return nil
		}
		undo := w.stores[len(w.stores)-1].kill()
		w.runFor(2 * config.MinNotice)
		return undo
	}},
	{"move to another group", false, func(w *world, _ outcome.Site) func() {
		added := w.addGroup()
		if added == nil {
			return nil
		}
		// Other faults go on meanwhile, and the late stores come in any order.
		for _, s := range added {
			if w.dice.chance(0.4) {
				late := &activeFault{fault: fault{name: "a new group's store is late"}, site: s.site, undo: s.kill()}
				w.faults = append(w.faults, late)
				w.after(w.dice.between(0, 2*config.MoveTakes), func() { w.heal(func(f *activeFault) bool { return f == late }) })
			}
		}
		w.runFor(w.dice.between(0, config.MoveTakes+3*config.MinNotice))
		return nothing
	}},
}

// addGroup adds a store to each site and a packager to each region, and moves the first channel to
// them. No other store moves in that run.
func (w *world) addGroup() (added []*storeNode) {
	const group = "second"
	if slices.ContainsFunc(w.cluster.Stores(), isAdded) || !w.soon().After(w.channels[0].Start(w.channels[0].First)) {
		return nil
	}
	next := edited(w.cluster, func(c *config.Cluster) {
		for i := range c.Sites {
			site := &c.Sites[i]
			site.Stores = append(site.Stores, config.Store{Name: site.Name + "8", Site: outcome.Site(i), Group: group})
		}
		c.Regions = slices.Clone(c.Regions)
		for i := range c.Regions {
			r := &c.Regions[i]
			r.Packagers = append(slices.Clip(r.Packagers), config.Packager{Name: r.Name + "z", Region: r.Name, Group: group})
		}
		c.Channels[0].Moves = []config.Move{{From: w.soon(), To: group}}
	})
	if !w.publishFile(next) {
		return nil
	}
	for _, store := range next.Group(group).AllStores() {
		s := w.addStore(store)
		s.awaitMembershipFrom(w.now + config.MoveTakes + 2*config.MinNotice)
		added = append(added, s)
	}
	for i, p := range next.Group(group).Packagers {
		colleagues := w.processesAt(w.regions[i].place)
		w.newPackager(w.regions[i], p.Name)
		w.connect(w.processes[p.Name], slices.Concat(w.storeProcesses(), colleagues))
	}
	return added
}

func isAdded(s config.Store) bool { return !s.From.IsZero() || s.Group != "" }
