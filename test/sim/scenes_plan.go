package sim

import (
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// planScenes each have sites miss a cluster file while it matters most.
var planScenes = []scene{
	{"a site misses the file that distrusts it", []setting{differing}, func(w *world) {
		site := w.anySite()
		peer := (site + 1 + outcome.Site(w.dice.IntN(2))) % outcome.Sites
		missing := each(w.processesAt(int(site)), (*process).missFiles)
		w.observe()
		w.distrust(site, 8)
		w.runFor(config.MinNotice)
		// Left with one peer, or with the only copies, the site is all that there is to turn to.
		for range 4 {
			w.during(w.dice.between(2*time.Second, 7*time.Second), pick(w.dice,
				func() func() { return nothing },
				func() func() { return each(w.processesAt(int(peer)), (*process).kill) },
				func() func() { return w.dropOuts((site+1)%outcome.Sites, (site+2)%outcome.Sites) },
				func() func() { return together(w.dropOuts(0+1+2-site-peer), w.storeAt(peer).kill()) },
				func() func() { return faultNamed("crash loop").begin(w, site) },
			)())
		}
		w.during(0, missing)
	}},
	{"a site misses the files that start and end tracks", nil, func(w *world) {
		site := w.anySite()
		peer := (site + 1 + outcome.Site(w.dice.IntN(2))) % outcome.Sites
		missing := each(w.processesAt(int(site)), (*process).missFiles)
		w.observe()
		for range 3 {
			w.publishFile(edited(w.cluster, func(c *config.Cluster) { inSegments(c.Channels[0], w.changePlan) }))
			w.runFor(config.MinNotice - time.Second)
			// After a pause, the slots on both sides of the change are decided together.
			w.during(w.dice.between(4*time.Second, 9*time.Second), pick(w.dice,
				func() func() { return each(w.processesAt(int(peer)), (*process).kill) },
				func() func() { return each(w.stores, (*storeNode).pause) },
				func() func() { return w.dropOuts(0, 1, 2) },
			)())
		}
		w.during(0, missing)
	}},
	{"two sites get the file late that starts or ends a track", nil, func(w *world) {
		for range 3 {
			site := w.anySite()
			one, other := (site+1)%outcome.Sites, (site+2)%outcome.Sites
			first, second := each(w.processesAt(int(one)), (*process).missFiles), each(w.processesAt(int(other)), (*process).missFiles)
			w.observe()
			w.publishFile(edited(w.cluster, func(c *config.Cluster) { inSegments(c.Channels[0], w.changePlan) }))
			w.runFor(config.MinNotice - 2*time.Second - w.dice.between(0, 2*time.Second))
			// Slots on both sides of the change are left open, some with copies at the two and some without.
			dropping := w.dropOuts(one, other)
			w.during(w.dice.between(8*time.Second, 14*time.Second), pick(w.dice,
				func() func() {
					return together(w.harm(int(one), true, true, 1, cut), w.harm(int(other), true, true, 1, cut))
				},
				func() func() { return each(w.processesAt(int(site)), (*process).kill) },
			)())
			dropping()
			w.during(w.dice.between(0, 3*time.Second), first)
			w.during(w.dice.between(0, 3*time.Second), second)
		}
	}},
}

// distrust rules out a site's pictures on the first channel for some segments, starting soon.
func (w *world) distrust(site outcome.Site, segments int64) bool {
	return w.publishFile(edited(w.cluster, func(c *config.Cluster) {
		inSegments(c.Channels[0], func(ch *config.Channel) {
			from := ch.SlotFrom(w.soon())
			ch.Distrust = append(ch.Distrust, config.Distrust{Site: site, From: from, To: from + segments})
		})
	}))
}
