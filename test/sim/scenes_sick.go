package sim

import "time"

// sickScenes have a third site that is neither well nor gone, so the healthy pair is tempted to wait for it.
var sickScenes = []scene{
	{"stores come back, and one is sick", []setting{crowd}, func(w *world) {
		stores := each(w.stores, (*storeNode).kill)
		w.runFor(w.dice.between(2*time.Second, 25*time.Second))
		sick := faultNamed("sick site").begin(w, w.anySite())
		stores()
		w.during(2*grace+w.catchUp, sick)
	}},
	{"a pair meets, and the third store looks in", nil, func(w *world) {
		third := w.storeAt(w.anySite())
		w.during(w.segment()*time.Duration(w.cluster.Window+6), each(w.everyProcess(), (*process).kill))
		for range 3 {
			w.runFor(w.dice.between(0, 1500*ms))
			w.during(pick(w.dice, w.dice.between(0, time.Second), 2*grace), third.kill())
		}
	}},
}
