package sim

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/plan/config"
)

// controlLog is the control log as nodes see it: a series of plans that reach each node late, in jumps or not at all.
// Its members have tests of their own. To a node, whatever befalls them is an outage, which a recovery may end with an older plan.
type controlLog struct {
	outages int
	plans   []*config.Cluster // that any node may have had, oldest first
}

// commit makes a plan the log's next edition. The entry names the first voters of each channel that it creates.
func (w *world) commit(c *config.Cluster) {
	before := w.cluster
	if before == nil {
		before = new(config.Cluster)
	}
	c.Edition = max(c.Edition, before.Edition) + 1
	for _, ch := range c.Channels {
		was := before.Channel(ch.Name)
		if !c.Inherited && (was == nil || was.Fingerprint() != ch.Fingerprint()) {
			ch.Creation = config.Creation{Edition: c.Edition}
			ch.Creation.Voters = c.FirstVoters(ch)
		}
		if was != nil && !slices.EqualFunc(was.Blackouts, ch.Blackouts, config.Blackout.Equal) {
			ch.BlackoutsEdition = c.Edition
		}
	}
	w.followBlackouts(c)
	w.cluster, w.control.plans = c, append(w.control.plans, c)
}

// spread commits a plan, and hands it to every host within a second.
func (w *world) spread(c *config.Cluster) {
	w.commit(c)
	for _, ch := range w.channels {
		if c.Channel(ch.Name) != nil {
			ch.configure(c)
		}
	}
	for _, p := range w.everyProcess() {
		w.after(w.dice.between(0, time.Second), p.refreshFile)
	}
}

// isCurrent reports whether a member would tell a store that its core has the newest plan.
func (s *storeNode) isCurrent() bool {
	return s.control.outages == 0 && !s.loaded.Inherited && s.loaded == s.cluster && s.staleFile == 0
}

// stopLog takes every member away. That is no excuse for a node which has the newest plan.
func (w *world) stopLog() (undo func()) {
	return together(add(&w.control.outages, 1), each(w.everyProcess(), (*process).keepShare))
}

// keepShare leaves a node with the plan that it has, if that is not the newest.
func (p *process) keepShare() (undo func()) {
	if p.file == p.cluster {
		return nothing
	}
	return p.missFiles()
}

// borrowShare gives a node the newest plan of the stores and packagers in reach.
func (p *process) borrowShare() {
	var newest *config.Cluster
	for _, lender := range p.cores() {
		answers := lender != p && lender.running() && p.net.open(p.place, lender.place) && lender.file.Store(p.name) != nil
		if answers && (newest == nil || lender.file.Edition > newest.Edition) {
			newest = lender.file
		}
	}
	p.file = cmp.Or(newest, p.file) // it would otherwise wait
}

// recoverLog begins a new generation with an older plan. No rule on changes applies, and nodes that had later plans give them up.
func (w *world) recoverLog(older *config.Cluster) {
	w.tracef("the control log is recovered to edition %d, from %d", older.Edition, w.cluster.Edition)
	w.mark("control log recovered")
	for _, ch := range w.channels {
		ch.forked = true
	}
	w.spread(edited(older, func(c *config.Cluster) {
		c.Edition = (w.cluster.Edition/config.EditionsPerGeneration+1)*config.EditionsPerGeneration + older.Edition%config.EditionsPerGeneration
		// A store that has been started is added again, with no turn.
		for _, s := range w.cluster.Stores() {
			if older.Store(s.Name) == nil {
				s.From = w.began.Add(1000 * time.Hour)
				c.Sites[s.Site].Stores = append(c.Sites[s.Site].Stores, s)
			}
		}
	}))
}
