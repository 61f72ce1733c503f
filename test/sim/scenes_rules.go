package sim

import (
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// ruleScenes each set the stage for one rule that random faults seldom need.
var ruleScenes = []scene{
	// The first window and the encoders' backlog then compete for the stores' processors.
	{"every store is down under load", []setting{crowd, dutiful}, func(w *world) {
		defer w.demandMedia()()
		w.during(w.dice.between(25*time.Second, time.Minute), each(w.stores, (*storeNode).kill))
		w.runFor(2*grace + w.catchUp)
	}},
	// Live bytes cross all the while, so the backlog gets only what the links are thought to have left.
	{"a long backlog crosses long links", []setting{crowd}, func(w *world) {
		w.weight = 1
		for a := range outcome.Sites {
			for b := range a {
				w.net[a][b].delay, w.net[b][a].delay = 40*ms, 40*ms
			}
		}
		site := int(w.anySite())
		others := append(w.processesAt((site+1)%outcome.Sites), w.processesAt((site+2)%outcome.Sites)...)
		w.during(time.Minute, each(others, (*process).kill))
	}},
	{"stores restart inside their leases", []setting{twoSeconds, dutiful, eagerViewers}, func(w *world) {
		for range 3 {
			// Late input puts the stores' clocks behind, so their leases outlast the slot.
			prompt := each(w.sites[:], func(s *site) func() { return add(&s.input.late, 1500*ms) })
			w.during(3*w.segment(), nothing)
			w.awaitMoment(w.anySite(), func(m wire.Message) bool {
				answer, ok := m.(*wire.Answer)
				return ok && answer.Leases[0] > time.Second
			})
			w.runFor(w.segment() / 16)
			prompt()
			w.during(0, each(w.stores, (*storeNode).kill))
			w.runFor(2 * w.segment())
		}
	}},
	{"viewers do not wait for a gap that waits for a site", []setting{twoSeconds, dutiful, eagerViewers}, func(w *world) {
		away := faultNamed("crash loop").begin(w, w.anySite())
		end := w.dropOuts(0, 1, 2)
		w.runFor(grace)
		w.promptViewers = true
		w.runFor(8 * w.segment())
		w.promptViewers = false
		together(away, end)()
	}},
	{"the live window is media, and older slots wait for the third site", []setting{dutiful}, func(w *world) {
		a := w.anySite()
		b, c := (a+1)%outcome.Sites, (a+2)%outcome.Sites
		stores := each(append(w.processesAt(int(a))[1:], w.processesAt(int(b))[1:]...), (*process).kill)
		w.during(4*w.segment(), together(w.sites[a].encoder.kill(), w.sites[b].encoder.kill()))
		w.runFor(w.segment() * time.Duration(w.cluster.Window+8))
		holder := each(w.processesAt(int(c)), (*process).kill)
		stores()
		w.during(3*grace, holder)
	}},
	{"a site that was cut off is the first to offer", []setting{twoSeconds, dutiful, firstSiteLeads}, func(w *world) {
		ch := w.channels[0]
		for range 4 {
			returns := ch.Segment.Times(w.liveSlot(ch)+ch.Slots(outcome.PauseSlots+2)) + w.dice.between(0, 200*ms)
			w.during(returns-w.live(ch), w.harm(0, true, true, 1, cut))
			w.runFor(w.segment())
		}
	}},
	{"a store restarts with the only copies of undecided slots", []setting{dutiful}, func(w *world) {
		site := w.anySite()
		others := each(append(w.processesAt(int(site+1)%outcome.Sites), w.processesAt(int(site+2)%outcome.Sites)...), (*process).kill)
		w.during(w.segment(), nothing)
		defer w.demandMedia()()
		w.runFor(3 * fileEvery)
		s := w.storeAt(site)
		undecided := slices.DeleteFunc(slices.Clone(s.media.copies), func(c *heldCopy) bool {
			return c.savedAt == 0 || !c.known() || c.ch.fate(c.track, c.slot).announced
		})
		w.during(0, s.kill())
		w.runFor(3 * fileEvery)
		for _, c := range undecided {
			if !c.ch.fate(c.track, c.slot).savedAt(c.Value).Has(site) {
				w.failf("freed too soon", "%s deletes the only copy of %s %d/%d", s.name, c.ch.Name, c.track, c.slot)
			}
		}
		w.during(0, others)
	}},
	{"the only complete copy comes late", []setting{twoSeconds, dutiful}, func(w *world) {
		site := w.anySite()
		defer add(&w.sites[site].input.late, time.Second)()
		w.during(grace, nothing)
		defer w.demandMedia()()
		w.during(6*w.segment(), w.dropOuts((site+1)%outcome.Sites, (site+2)%outcome.Sites))
		w.runFor(2 * w.segment())
	}},
	// The two that are left have never heard each other on the slot that the lost disk decided.
	{"a disk is lost at the only site that both others hear", nil, func(w *world) {
		w.unlucky = w.anySite()
		w.during(0, together(w.dropOuts((w.unlucky+1)%outcome.Sites), faultNamed(lostGoBetween).begin(w, w.unlucky)))
	}},
}

func eagerViewers(w *world, _ *config.Cluster) { w.leases, w.asking = true, 300*ms }

// firstSiteLeads makes copies match, and the first site's video come 400 ms before the others'.
func firstSiteLeads(w *world, c *config.Cluster) {
	w.ordered = false // so that a link is back at once
	for i := range c.Sites {
		e := &c.Sites[i].Encoders[0]
		if e.Differ, e.Habits = false, (config.Habits{}); i > 0 {
			e.Habits.VideoLag = 400 * ms
		}
	}
}
