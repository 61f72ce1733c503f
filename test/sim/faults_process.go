package sim

import (
	"time"

	"lockstep/internal/outcome"
)

// cutPower is a kill that also takes what was not synced.
func (p *process) cutPower() (undo func()) {
	undo = p.kill()
	if s, ok := p.node.(*storeNode); ok {
		var torn bool
		if s.votes, torn = s.votes.afterPowerCut(s.dice); torn {
			s.mark("torn write")
		}
	}
	if e, ok := p.node.(*encoderNode); ok {
		e.folder, _ = e.folder.afterPowerCut(newDice(e.lot(e.name, e.now), 0))
	}
	return undo
}

const dayOfOutage = "a day's outage"

var processFaults = []fault{
	{"kill a store", true, func(w *world, site outcome.Site) func() { return w.storeAt(site).kill() }},
	{"restart a store", true, func(w *world, site outcome.Site) func() {
		w.storeAt(site).kill()()
		return nothing
	}},
	{"kill every store", false, func(w *world, _ outcome.Site) func() { return each(w.stores, (*storeNode).kill) }},
	{"crash loop", true, func(w *world, site outcome.Site) func() {
		s, period, ended := w.storeAt(site), w.dice.between(300*ms, 3*time.Second), false
		var again func()
		again = func() {
			if !ended {
				w.after(period/5, s.kill())
				w.after(period, again)
			}
		}
		again()
		return func() { ended = true }
	}},
	{"kill an encoder", true, func(w *world, site outcome.Site) func() { return w.sites[site].encoder.kill() }},
	{"kill a site", true, func(w *world, site outcome.Site) func() { return each(w.processesAt(int(site)), (*process).kill) }},
	{"kill a packager", false, func(w *world, _ outcome.Site) func() { return w.anyPackager().kill() }},
	{"kill a region, with its disks", false, func(w *world, _ outcome.Site) func() {
		return each(w.processesAt(w.anyPackager().place), func(p *process) func() {
			p.node.(*packagerNode).witnesses = nil
			return p.kill()
		})
	}},
	{"pause a store", true, func(w *world, site outcome.Site) func() { return w.storeAt(site).pause() }},
	{"pause an encoder", true, func(w *world, site outcome.Site) func() { return w.sites[site].encoder.pause() }},
	{"pause a site", true, func(w *world, site outcome.Site) func() { return each(w.processesAt(int(site)), (*process).pause) }},
	{"pause a packager", false, func(w *world, _ outcome.Site) func() { return w.anyPackager().pause() }},
	{"pause everything", false, func(w *world, _ outcome.Site) func() { return each(w.everyProcess(), (*process).pause) }},
	{"power cut at a site", true, func(w *world, site outcome.Site) func() { return each(w.processesAt(int(site)), (*process).cutPower) }},
	{"power cut in mid-write", true, func(w *world, site outcome.Site) func() {
		s := w.storeAt(site)
		s.writing = false
		w.runUntil(2*time.Second, &s.writing)
		return s.cutPower()
	}},
	{"power cut at two sites", false, func(w *world, site outcome.Site) func() {
		return each(append(w.processesAt(int(site)), w.processesAt(int(site+1)%outcome.Sites)...), (*process).cutPower)
	}},
	{"power cut everywhere", false, func(w *world, _ outcome.Site) func() { return each(w.everyProcess(), (*process).cutPower) }},
	{dayOfOutage, false, func(w *world, _ outcome.Site) func() {
		undo := each(w.everyProcess(), (*process).cutPower)
		w.skip(24 * time.Hour)
		return undo
	}},
	{"archive down", false, func(w *world, _ outcome.Site) func() { return add(&w.anyPackager().region.outages, 1) }},
}

// skip lets time pass at once, while no node runs. The source keeps true time meanwhile.
func (w *world) skip(d time.Duration) {
	w.began = w.began.Add(d)
	for _, ch := range w.channels {
		ch.lead += d
	}
	w.source.highest -= d
	w.source.steady.on, w.source.flawless.on = false, false
}
