package sim

import (
	"time"

	"lockstep/internal/outcome"
)

// loadScenes starve processes unevenly, as a machine does that has too much to do. All the media exists throughout.
var loadScenes = []scene{
	{"encoders stall while they owe", []setting{dutiful, waitsForEncoders}, func(w *world) {
		defer w.demandMedia()()
		stores := w.stopStores()
		w.runFor(w.dice.between(0, 12*time.Second))
		encoders := each(w.sites[:], func(s *site) func() { return s.encoder.pause() })
		w.during(w.dice.between(0, time.Second), stores)
		w.during(w.dice.between(2*time.Second, 15*time.Second), encoders)
	}},
	{"every store is slow, and the slowest has the only copies", []setting{twoSeconds, dutiful}, func(w *world) {
		holder := w.anySite()
		pair := []outcome.Site{(holder + 1) % outcome.Sites, (holder + 2) % outcome.Sites}
		slow := each(pair, func(site outcome.Site) func() { return w.storeAt(site).starve(2000 / int(w.weight)) })
		slowest := w.storeAt(holder).starve(pick(w.dice, 4000, 30000) / int(w.weight))
		w.during(8*time.Second, together(w.demandMedia(), w.dropOuts(pair...)))
		w.during(2*time.Second, together(slowest, slow))
	}},
}
