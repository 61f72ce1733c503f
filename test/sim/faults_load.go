package sim

import "lockstep/internal/outcome"

// drawStarvation picks from a process that is slow to one that gets a few calls in each second.
func (w *world) drawStarvation() int { return pick(w.dice, 300, 3000, 30000)/int(w.weight) + 4 }

func (w *world) starveAll(all []*process) (undo func()) {
	times := w.drawStarvation()
	return each(all, func(p *process) func() { return p.starve(times) })
}

func (w *world) storeProcesses() (all []*process) {
	for _, s := range w.stores {
		all = append(all, s.process)
	}
	return all
}

func thin(r *route) func() { return add(&r.thin, 1) }

var loadFaults = []fault{
	{"starve a store", true, func(w *world, site outcome.Site) func() { return w.storeAt(site).starve(w.drawStarvation()) }},
	{"starve a site", true, func(w *world, site outcome.Site) func() { return w.starveAll(w.processesAt(int(site))) }},
	{"starve every store", false, func(w *world, _ outcome.Site) func() { return w.starveAll(w.storeProcesses()) }},
	{"pause every store", false, func(w *world, _ outcome.Site) func() { return each(w.stores, (*storeNode).pause) }},
	{"starve a packager", false, func(w *world, _ outcome.Site) func() { return w.anyPackager().starve(w.drawStarvation()) }},
	{"thin links", true, func(w *world, site outcome.Site) func() {
		return w.harm(int(site), true, w.dice.chance(0.5), pick(w.dice, 0.5, 1), thin)
	}},
	// It talks as promptly as ever, and delivers next to nothing.
	{"sick site", true, func(w *world, site outcome.Site) func() {
		d := &w.storeAt(site).disk
		return add(&d.slowReads, pick(w.dice, 900*ms, 4000*ms, 30000*ms))
	}},
	{"connections reset", true, func(w *world, site outcome.Site) func() {
		s := w.storeAt(site)
		for _, c := range w.connections {
			if (c.ends[0] == s.process || c.ends[1] == s.process) && w.dice.chance(0.7) {
				c.reset()
				w.links[c.ends[0].place][c.ends[1].place].on, w.links[c.ends[1].place][c.ends[0].place].on = false, false
			}
		}
		return nothing
	}},
}
