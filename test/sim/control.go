package sim

import "lockstep/internal/plan/config"

// commit makes a plan the log's next edition. The entry names the first voters of each channel that it creates.
func (w *world) commit(c *config.Cluster) {
	before := w.cluster
	if before == nil {
		before = new(config.Cluster)
	}
	c.Edition = max(c.Edition, before.Edition) + 1
	for _, ch := range c.Channels {
		if was := before.Channel(ch.Name); was == nil || was.Fingerprint() != ch.Fingerprint() {
			ch.Creation = config.Creation{}
			ch.Creation = config.Creation{Edition: c.Edition, Voters: c.FirstVoters(ch)}
		}
	}
	w.cluster = c
}

// isCurrent reports whether a member would tell a store that its core has the newest plan.
func (s *storeNode) isCurrent() bool { return s.loaded == s.cluster && s.staleFile == 0 }
