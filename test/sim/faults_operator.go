package sim

import (
	"fmt"
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// soon is a time at which a change of the cluster file may take effect.
func (w *world) soon() time.Time {
	return w.began.Add(w.now + max(w.source.shift, w.source.highest-w.now, 0) + config.MinNotice + w.dice.between(2*time.Second, 5*time.Second))
}

// changing returns the fault of an operator who edits the file.
func changing(name string, change func(w *world, c *config.Cluster, site outcome.Site)) fault {
	return fault{name, false, func(w *world, site outcome.Site) func() {
		if !w.publishFile(edited(w.cluster, func(c *config.Cluster) { change(w, c, site) })) {
			return nil
		}
		return nothing
	}}
}

var operatorFaults = []fault{
	{"wrong epoch at a site", true, func(w *world, site outcome.Site) func() {
		hosts := w.processesAt(int(site))
		if site != w.unlucky || hosts[0].wrongFile != nil {
			return nil
		}
		restart := func(wrong func(*config.Cluster)) {
			for _, p := range hosts {
				p.kill()()
				p.wrongFile = wrong
				if s, ok := p.node.(*storeNode); ok {
					s.unseatFrom(w.now) // a store that had decided nothing starts the channel afresh
				}
			}
		}
		restart(func(c *config.Cluster) { c.Channels[0].Epoch = c.Channels[0].Epoch.Add(time.Second) })
		return func() { restart(nil) }
	}},
	{"encoder with other settings", true, func(w *world, site outcome.Site) func() {
		e := w.sites[site].encoder
		if e.retuned {
			return nil
		}
		e.kill()()
		e.retuned = true
		return func() { e.kill()(); e.retuned = false }
	}},
	{"host misses a new file", true, func(w *world, site outcome.Site) func() {
		return pick(w.dice, w.processesAt(int(site))...).missFiles()
	}},
	{"move to another store", false, (*world).moveStore},
	{"move that two sites miss", false, func(w *world, site outcome.Site) func() {
		other := (site + 1) % outcome.Sites
		undo := together(w.storeAt(site).missFiles(), w.storeAt(other).missFiles(), w.harm(int(other), true, true, pick(w.dice, 0, 0.5), cut))
		if w.observe(); w.moveStore(site) != nil {
			w.runFor(config.MinNotice + 4*w.segment())
		}
		return undo
	}},
	changing("drain a site", func(w *world, c *config.Cluster, site outcome.Site) { c.Sites[site].DrainFrom = w.soon() }),
	{"add a channel", false, func(w *world, _ outcome.Site) func() { return w.addChannelAt(w.soon()) }},
	// One site may miss this file, and no more: it would not be in force.
	{"distrust a site", false, func(w *world, site outcome.Site) func() {
		if slices.ContainsFunc(w.stores, func(s *storeNode) bool { return s.staleFile > 0 || s.misled }) {
			return nil
		}
		undo := each(pick(w.dice, nil, w.processesAt(int(site)), w.processesAt(int(w.anySite()))), (*process).missFiles)
		if w.observe(); w.distrust(site, 5) {
			w.runFor(w.dice.between(time.Second, 2*config.MinNotice))
		}
		return undo
	}},
}

func (p *process) missFiles() (undo func()) { return together(add(&p.staleFile, 1), p.refreshFile) }

// moveStore adds a store to a site, and may retire the others, once for each site.
func (w *world) moveStore(site outcome.Site) (undo func()) {
	if slices.ContainsFunc(w.cluster.Sites[site].Stores, isAdded) {
		return nil
	}
	at := w.soon()
	added := config.Store{Name: fmt.Sprint(w.cluster.Sites[site].Name, "9"), Site: site, From: at}
	next := edited(w.cluster, func(c *config.Cluster) {
		stores := c.Sites[site].Stores
		if w.dice.chance(0.7) {
			for i := range stores {
				stores[i].Until = at
			}
		}
		c.Sites[site].Stores = append(stores, added)
	})
	if !w.publishFile(next) {
		return nil
	}
	w.addStore(added).awaitMembershipFrom(w.now)
	return nothing
}

func (w *world) addChannelAt(start time.Time) (undo func()) {
	ch := w.drawChannel(len(w.channels), w.channels[0].Joined().Segment, start)
	if len(w.channels) > 1 || w.cluster.Inherited || !w.publishFile(edited(w.cluster, func(c *config.Cluster) { c.Channels = append(c.Channels, ch) })) {
		return nil
	}
	w.addChannel(ch)
	for _, s := range w.stores {
		s.misled = s.misled || s.wallError != 0 || w.source.shift != 0
		if s.lostVotes && !s.seated.on {
			s.unseatFrom(w.now) // it cannot know that it never voted on the channel
		}
	}
	return nothing
}
