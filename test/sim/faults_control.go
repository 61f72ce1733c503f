package sim

import (
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// controlFaults are what the control log's troubles come to at the nodes.
var controlFaults = []fault{
	{"the control log is down", true, func(w *world, _ outcome.Site) func() { return w.stopLog() }},
	{"the control log goes down as a change spreads", false, func(w *world, site outcome.Site) func() {
		w.anyChange(site)
		w.runFor(w.dice.between(0, 1500*ms))
		return w.stopLog()
	}},
	{"a node comes back with an old share", true, func(w *world, site outcome.Site) func() {
		p := pick(w.dice, w.processesAt(int(site))...)
		_, isStore := p.node.(*storeNode)
		older := slices.DeleteFunc(slices.Clone(w.control.plans), func(c *config.Cluster) bool { return isStore && c.Store(p.name) == nil })
		p.kill()()
		p.file = pick(w.dice, older...)
		return p.keepShare()
	}},
	destroying("empty disk while the control log is down", func(s *storeNode) func() {
		undo := s.stopLog()
		s.kill()()
		s.wipe()
		s.borrowShare()
		return together(undo, s.keepShare())
	}),
	destroying("old disk from before a change", func(s *storeNode) func() {
		b, share := s.backUp(), s.file
		s.anyChange(s.anySite())
		s.runFor(s.dice.between(time.Second, 2*config.MinNotice))
		s.kill()()
		s.restore(b)
		s.file = share
		return s.keepShare()
	}),
}

// anyChange moves a site's channels, adds or ends one, or changes its tracks.
func (w *world) anyChange(site outcome.Site) {
	pick(w.dice,
		func() { w.moveStore(site) },
		func() { w.addChannelAt(w.soon()) },
		func() { w.publishFile(edited(w.cluster, w.endSoon)) },
		w.changeLadder,
	)()
}

func (w *world) changeLadder() {
	w.publishFile(edited(w.cluster, func(c *config.Cluster) { inSegments(c.Channels[0], w.changePlan) }))
}

func (w *world) endSoon(c *config.Cluster) {
	inSegments(c.Channels[0], func(ch *config.Channel) { ch.End = min(ch.End, max(ch.SlotFrom(w.soon()), ch.First+1)) })
}
