package sim

import (
	"time"

	"lockstep/internal/outcome"
)

// harm does something to the ways between a place and some others, in one direction or both.
func (w *world) harm(place int, out, in bool, share float64, do func(*route) func()) func() {
	var routes []*route
	for other := range w.net {
		if other == place || !w.dice.chance(share) {
			continue
		}
		w.tracef("between places %d and %d: out %t, in %t", place, other, out, in)
		if out {
			routes = append(routes, &w.net[place][other])
		}
		if in {
			routes = append(routes, &w.net[other][place])
		}
	}
	return each(routes, do)
}

func cut(r *route) func() { return add(&r.cuts, 1) }

func (w *world) splitOthers(site outcome.Site) (undo func()) {
	a, b := (site+1)%outcome.Sites, (site+2)%outcome.Sites
	return together(cut(&w.net[a][b]), cut(&w.net[b][a]))
}

func (w *world) degrade(r *route) func() {
	return together(add(&r.slower, pick(w.dice, 0, 100*ms, time.Second, 4*time.Second)), add(&r.loss, pick(w.dice, 0, 5, 30, 70)), add(&r.repeat, 10))
}

var networkFaults = []fault{
	{"cut off a site", true, func(w *world, site outcome.Site) func() { return w.harm(int(site), true, true, 1, cut) }},
	{"partial partition", true, func(w *world, site outcome.Site) func() { return w.harm(int(site), true, true, 0.5, cut) }},
	{"split two other sites", false, (*world).splitOthers},
	{"one-way partition", true, func(w *world, site outcome.Site) func() {
		out := w.dice.chance(0.5)
		return w.harm(int(site), out, !out, pick(w.dice, 0.5, 1), cut)
	}},
	{"flapping links", true, func(w *world, site outcome.Site) func() {
		period, ended := pick(w.dice, 200*ms, time.Second, 3*time.Second), false
		return together(func() { ended = true }, w.harm(int(site), true, true, pick(w.dice, 0.5, 1), func(r *route) func() {
			var flap func()
			var down int
			flap = func() {
				if !ended {
					r.cuts, down = r.cuts+1-2*down, 1-down
					w.after(w.dice.between(0, period), flap)
				}
			}
			flap()
			return together(add(&r.flaps, 1), func() { r.cuts -= down })
		}))
	}},
	{"slow and lossy links", true, func(w *world, site outcome.Site) func() {
		return w.harm(int(site), true, w.dice.chance(0.7), pick(w.dice, 0.5, 1), w.degrade)
	}},
	{"cut an encoder from its store", true, func(w *world, site outcome.Site) func() { return cut(&w.net[site][site]) }},
	{"cut off a region", false, func(w *world, _ outcome.Site) func() {
		return w.harm(w.anyPackager().place, w.dice.chance(0.8), w.dice.chance(0.8), pick(w.dice, 0.6, 1), cut)
	}},
	{"slow and lossy region", false, func(w *world, _ outcome.Site) func() { return w.harm(w.anyPackager().place, true, true, 1, w.degrade) }},
}
