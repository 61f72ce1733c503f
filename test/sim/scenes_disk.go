package sim

import (
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// diskScenes give the stores disks that hold little more than their retention.
var diskScenes = []scene{
	{"one of two regions is down, and disks fill", []setting{shortRetention, twoRegions}, func(w *world) {
		filled := w.fillRetention(1.6)
		defer w.demandMedia()()
		w.onTime = true
		w.during(2*filled, each(w.processesAt(w.regions[1].place), (*process).kill))
		w.onTime = false
	}},
	{"one channel is never archived", []setting{shortRetention, sixChannels}, func(w *world) {
		filled := w.fillRetention(2.2)
		defer w.demandMedia()()
		w.onTime = true
		w.during(3*filled, add(&w.channels[0].unarchivable, 1))
		w.onTime = false
	}},
	{"a disk is full for a while", []setting{differing}, func(w *world) {
		w.runFor(2 * w.segment() * time.Duration(w.cluster.Window))
		defer w.demandMedia()()
		w.during(w.dice.between(5*time.Second, 20*time.Second), w.storeAt(w.anySite()).shrink(0.3))
	}},
	{"an old disk remembers an earlier init segment", []setting{differing, newInits}, func(w *world) {
		s := w.storeAt(w.channels[0].Order[0])
		before := s.backUp()
		w.sites[s.site].encoder.kill()()
		w.runFor(w.dice.between(w.segment(), 3*w.segment()))
		start := s.kill()
		s.restore(before)
		w.during(0, start)
		w.runFor(2 * grace)
	}},
	{"the only copy in reach cannot be read", []setting{differing}, func(w *world) {
		site := w.anySite()
		away := w.harm(int(site+1)%outcome.Sites, true, true, 1, cut)
		w.during(w.dice.between(6*time.Second, 15*time.Second), add(&w.storeAt(site).disk.readsFail, 1))
		w.during(grace, away)
	}},
}

// fillRetention runs until the disks hold all that they ever would, and makes each so many times
// the size of the fullest, for the rest of the scene. It returns how long that took.
func (w *world) fillRetention(room float64) time.Duration {
	took := w.cluster.Retention + w.segment()*time.Duration(w.cluster.ArchiveSpan) + 2*fileEvery
	w.runFor(took)
	var most int64
	for _, s := range w.stores {
		used, _ := s.media.usage()
		most = max(most, used)
	}
	w.afterScene = each(w.stores, func(s *storeNode) func() {
		s.disk.size = int64(room * float64(most))
		s.checkUsage()
		return func() { s.disk.size = 0 }
	})
	return took
}

// checkUsage demands, for as long as the disk has a size, that the store frees enough to go on taking
// uploads. Beyond its size lies the reserve from which a real one would refuse them.
func (s *storeNode) checkUsage() {
	if s.disk.size == 0 {
		return
	}
	used, _ := s.media.usage()
	s.tracef("%s uses %d%% of its disk", s.name, 100*used/s.disk.size)
	if used > s.disk.size*5/4 {
		s.failf("disk overflows", "%s holds %d bytes, and should keep to %d", s.name, used, s.disk.size)
	}
	s.after(time.Second, s.checkUsage)
}

func shortRetention(_ *world, c *config.Cluster) {
	c.Window = min(c.Window, 6)
	c.Retention = c.Channels[0].Segment.Times(4 * c.Window)
}

func twoRegions(_ *world, c *config.Cluster) {
	c.Regions = []config.Region{
		{Name: "r0", Packagers: []config.Packager{{Name: "r0p", Region: "r0"}}},
		{Name: "r1", Packagers: []config.Packager{{Name: "r1p", Region: "r1"}}},
	}
}

// sixChannels has every store hold six channels of one size.
func sixChannels(_ *world, c *config.Cluster) {
	first := c.Channels[0]
	c.Channels = nil
	for _, name := range []string{"ch0", "ch1", "ch2", "ch3", "ch4", "ch5"} {
		ch := *first
		ch.Name, c.Channels = name, append(c.Channels, &ch)
	}
	for i := range c.Sites {
		c.Sites[i].Stores = c.Sites[i].Stores[:1]
	}
}

func newInits(_ *world, c *config.Cluster) {
	for i := range c.Sites {
		c.Sites[i].Encoders[0].Habits.Restarts = config.NewMeaning
	}
}

func differing(_ *world, c *config.Cluster) {
	for i := range c.Sites {
		c.Sites[i].Encoders[0].Differ = true
	}
}
