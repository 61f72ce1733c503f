package sim

import (
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// moveTroubles are what a move is worst placed to meet.
var moveTroubles = []string{
	"empty disk", "old disk", lostGoBetween, "host misses a new file", "restart a store", "kill a store", "power cut in mid-write",
	"partial partition", "one-way partition", "cut off a site", "input lost at two sites or all", "end a channel", "extra time",
}

// moveScenes cross several moves with faults, which the ordinary rounds seldom do.
var moveScenes = []scene{
	{"sites move in turn, through faults", nil, func(w *world) {
		for _, site := range w.dice.Perm(outcome.Sites) {
			move := faultNamed(pick(w.dice, "move to another store", "move to a store that comes late", "move that two sites miss", "move that is called off"))
			w.troubledRound(move, outcome.Site(site))
		}
	}},
	{"a group moves, through faults", nil, func(w *world) {
		w.runFor(w.segment())
		w.troubledRound(faultNamed("move to another group"), 0)
		w.round(w.drawTroubles())
	}},
	// The old stores go on voting, and the encoders go on sending to them.
	{"a whole group comes late", []setting{dutiful}, func(w *world) {
		w.during(w.segment(), nothing)
		defer w.demandMedia()()
		late := each(w.addGroup(), (*storeNode).kill)
		w.during(config.MoveTakes+w.dice.between(2*config.MinNotice, 30*time.Second), late)
		w.runFor(2 * grace)
	}},
	// The move cannot be decided, so the new store only lends. By the time it is heard, its encoder has another init segment.
	{"a new store has the only copies, and their init segment", []setting{dutiful, changingInits}, func(w *world) {
		site := w.anySite()
		w.during(0, nothing)
		old := w.storeAt(site).process
		if w.moveStore(site) == nil {
			return
		}
		others := each(append(slices.Concat(w.processesAt(int(site+1)%outcome.Sites), w.processesAt(int(site+2)%outcome.Sites)), old), (*process).kill)
		w.during(config.MoveTakes+2*config.MinNotice, nothing)
		for range 2 {
			w.during(100*ms, w.sites[site].encoder.kill())
			w.runFor(4 * w.segment())
		}
		w.during(w.segment()*time.Duration(w.cluster.Window+4), others)
		w.runFor(4 * grace)
	}},
	{"a disk is lost as a channel moves and ends", nil, func(w *world) {
		w.unlucky = w.anySite()
		w.during(0, nothing)
		if w.moveStore(w.anySite()) == nil {
			return
		}
		late := w.stores[len(w.stores)-1].kill()
		w.after(w.dice.between(0, 3*config.MinNotice), late)
		if w.runFor(w.dice.between(0, config.MinNotice)); w.dice.chance(0.7) {
			faultNamed("end a channel").begin(w, 0)
		}
		w.runFor(w.dice.between(0, 2*config.MinNotice))
		w.awaitMoment(w.unlucky, isProposal)
		w.during(w.dice.between(0, 3*time.Second), faultNamed("empty disk").begin(w, w.unlucky))
		w.runFor(3 * config.MinNotice)
	}},
	// Each store first hears of the channel from another file, and the files differ on its first stores.
	{"a channel is added as its stores change", []setting{func(_ *world, c *config.Cluster) { c.Channels = c.Channels[:1] }}, func(w *world) {
		w.unlucky = w.anySite()
		w.during(0, nothing)
		edits := []func(){func() { w.addChannelAt(w.soon().Add(w.dice.between(0, 15*time.Second))) }}
		for _, site := range w.dice.Perm(outcome.Sites)[:1+w.dice.IntN(outcome.Sites)] {
			edits = append(edits, func() { w.moveStore(outcome.Site(site)) })
		}
		if w.dice.chance(0.6) {
			edits = append(edits, func() { w.during(w.dice.between(0, time.Second), faultNamed("empty disk").begin(w, w.unlucky)) })
		}
		var undos []func()
		for _, i := range w.dice.Perm(len(edits)) {
			if s := pick(w.dice, w.stores...); w.dice.chance(0.8) {
				undos = append(undos, pick(w.dice, s.missFiles, s.missFiles, s.kill)())
				w.observe()
			}
			edits[i]()
			w.runFor(w.dice.between(0, 2*time.Second))
		}
		w.during(w.dice.between(0, 30*time.Second), together(undos...))
		w.runFor(3 * config.MinNotice)
	}},
}

// troubledRound begins a move, and plays a round in which the faults that it brought along end like any others.
func (w *world) troubledRound(move fault, site outcome.Site) {
	if undo := move.begin(w, site); undo != nil {
		w.faults = append(w.faults, &activeFault{move, site, undo})
		w.observe()
	}
	w.round(w.drawTroubles())
}

func (w *world) drawTroubles() (menu []fault) {
	for range 2 + w.dice.IntN(5) {
		menu = append(menu, faultNamed(pick(w.dice, moveTroubles...)))
	}
	return menu
}
