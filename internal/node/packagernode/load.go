package packagernode

import (
	"sync/atomic"
	"time"

	"lockstep/internal/base/usage"
	"lockstep/internal/control/load"
	"lockstep/internal/media/timeline"
)

// slowMemory is how long after it was last slow a packager takes the loss of all its channels to be for that reason.
const slowMemory = 30 * time.Second

// fitCores returns the function to call at each tick, so that the runtime has no more processors than the load needs.
func fitCores(use func(wanted int)) func() {
	processors := usage.NewProcessors(usage.Cores, timeline.Mono(), usage.Own())
	return func() {
		queue := usage.Queue()
		if count, changed := processors.Tick(timeline.Mono(), usage.Own(), queue); changed {
			use(count)
		}
	}
}

// standing is what a packager's reports have said of it.
type standing struct {
	reportedAt, slowAt time.Duration // by timeline.Mono; only describe uses them
	retired            atomic.Pointer[string]
}

// describe fills in the packager's report to the control members.
func (n *node) describe(r *load.Report) {
	s, now := &n.standing, timeline.Mono()
	overdue := float64(n.follower.overdue.Swap(0)) / float64(max(now-s.reportedAt, load.ReportEvery))
	r.Stalled = max(r.Stalled, min(overdue, 1)) // a packager's own load counts too, since it hands that on with its channels
	s.reportedAt = now
	if r.Stalled >= load.SlowShare {
		s.slowAt = now
	}
	cluster := n.config.Current()
	self := cluster.Packager(n.self.Name)
	switch {
	case self == nil || len(cluster.ShareOf(self.Name).Channels) > 0:
		s.retired.Store(nil)
	case self.Drain:
		s.retired.Store(&drained)
	case s.slowAt != 0 && now-s.slowAt < slowMemory && cluster.HasHandedOver(self):
		s.retired.Store(&relieved)
	case s.retired.Load() == &drained || !cluster.HasHandedOver(self):
		s.retired.Store(nil)
	}
}

var (
	drained  = "this packager is drained"
	relieved = "this packager was short of processor time, and has handed over its channels"
)

// Retired implements origin.Options.Retired. A packager that was slow stays so until it is given a channel again,
// since it is quick enough as soon as its viewers have left.
func (s *standing) Retired() string {
	reason := s.retired.Load()
	if reason == nil {
		return ""
	}
	return *reason
}
