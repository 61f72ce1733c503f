package sim

import (
	"slices"
	"time"

	"lockstep/internal/plan/config"
)

// stageScenes do what ruleScenes do, for the rules about proxies, ends, timestamps and spare copies.
var stageScenes = []scene{
	{"a disk is lost while no region archives", nil, func(w *world) {
		archives := each(w.regions, func(r *region) func() { return add(&r.outages, 1) })
		w.runFor(3 * w.segment())
		w.unlucky = w.anySite()
		w.during(0, faultNamed("empty disk").begin(w, w.unlucky))
		w.runFor(4*grace + w.catchUp)
		for _, ch := range w.channels {
			for track, fates := range ch.fates {
				for _, s := range fates.Within(max(w.freeable(ch), w.onceArchivedBelow(ch)), w.liveSlot(ch)) {
					if sites := s.Val.intactAt(false); s.Val.announced && !s.Val.value.IsGap() && !several(sites) {
						w.failf("no recovery", "with the archives still down, %s %d/%d is at sites %03b", ch.Name, track, s.From, sites)
					}
				}
			}
		}
		archives()
	}},
	{"both homes are down", []setting{withProxy, eagerViewers}, func(w *world) {
		owners := slices.DeleteFunc(slices.Clone(w.packagers[:3]), func(p *packagerNode) bool { return p.isProxy(w.channels[0]) })
		w.during(3*grace+w.catchUp, each(owners, (*packagerNode).kill))
	}},
	{"a guest's region is cut off", []setting{withProxy, eagerViewers}, func(w *world) {
		w.during(3*w.segment(), w.harm(w.regions[0].place, true, true, 1, cut))
	}},
	{"one site misses the file that gives extra time", nil, func(w *world) {
		endAt := func(n int64) { w.publishFile(edited(w.cluster, func(c *config.Cluster) { c.Channels[0].End = n })) }
		endAt(w.channels[0].SlotFrom(w.soon().Add(3 * time.Second)))
		w.runFor(2 * time.Second)
		missing := each(w.processesAt(int(w.anySite())), (*process).missFiles)
		w.observe()
		endAt(config.Forever)
		w.during(config.MinNotice+2*grace, missing)
	}},
	{"encoders start with their clocks beyond a wrap", []setting{beforeAWrap}, func(w *world) {
		w.during(3*grace, each(w.sites[:], func(s *site) func() {
			s.encoder.kill()()
			return s.encoder.setClock(maxClockError)
		}))
	}},
	{"every disk fills at once, and no region archives", []setting{matching}, func(w *world) {
		archives := each(w.regions, func(r *region) func() { return add(&r.outages, 1) })
		w.runFor(5 * w.segment())
		w.during(2*grace, together(archives, each(w.stores, func(s *storeNode) func() { return s.shrink(0.5) })))
	}},
}

// withProxy gives the first of two regions three packagers.
func withProxy(w *world, c *config.Cluster) {
	twoRegions(w, c)
	first := &c.Regions[0]
	first.Packagers = append(first.Packagers, config.Packager{Name: "r0q", Region: "r0"}, config.Packager{Name: "r0s", Region: "r0"})
}

// beforeAWrap starts a run 50 s before its timestamps wrap.
func beforeAWrap(w *world, c *config.Cluster) {
	w.began = time.Unix(0, 0).Add(w.began.Sub(time.Unix(0, 0))/wrap*wrap + wrap - 50*time.Second)
	twoSeconds(w, c)
}

func matching(_ *world, c *config.Cluster) {
	for i := range c.Sites {
		c.Sites[i].Encoders[0].Differ = false
	}
}
