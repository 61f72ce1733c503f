package sim

import (
	"time"

	"lockstep/internal/plan/config"
)

// archiveScenes leave a cluster of two regions with one archive, for longer than its retention.
// Nothing may be freed meanwhile, and checkReleased would see it.
var archiveScenes = []scene{
	{"two regions reach one archive", []setting{twoRegions, startNow, shortRetention}, func(w *world) {
		second := w.regions[1]
		own := second.id
		second.id = w.regions[0].id
		clear(second.archived)
		w.runFor(w.cluster.Retention + 15*time.Second)
		second.id = own + 2
		clear(second.archived)
	}},
	{"an archive is wiped", []setting{twoRegions, startNow, shortRetention}, func(w *world) {
		r := w.regions[1]
		r.id += 2
		clear(r.archived)
		w.during(w.cluster.Retention+15*time.Second, add(&r.unfilled, 1))
	}},
}

// startNow gives the channels no past, so that nothing has expired when a scene begins.
func startNow(w *world, c *config.Cluster) {
	twoSeconds(w, c)
	c.Window = 6
}
