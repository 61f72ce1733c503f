package sim

import (
	"io"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// RunUpgrade plays a round of faults while the nodes come, one by one, from the last release, and the plan is then imported.
// Such a node is this release's code, with the older version in all that it sends and reads.
func RunUpgrade(seed uint64, trace io.Writer) Result {
	return play(seed, trace, func(w *world) {
		c := w.drawCluster()
		c.Inherited, c.Gate = true, config.GateAt(outcome.OldestPeer)
		w.build(c)
		var last time.Duration
		for _, p := range w.cores() {
			p.upgradedAt = w.dice.between(time.Second, 30*time.Second)
			last = max(last, p.upgradedAt)
		}
		w.after(last+time.Second, w.importPlan)
		w.round(w.drawMenu())
		w.runFor(max(0, last-w.now) + 2*grace)
		for _, s := range w.stores {
			if s.up && s.core.Writes(outcome.Newest) {
				w.mark("gate opened by an upgrade")
			}
		}
	})
}

// importPlan begins the control log with what is in force.
func (w *world) importPlan() {
	w.spread(edited(w.cluster, func(c *config.Cluster) {
		c.Inherited, c.Gate = false, config.Gate{}
		for i, ch := range c.Channels {
			ch.Creation.Imported = true
			for site, tenures := range w.channels[i].tenures {
				ch.Creation.Voters[site] = tenures.At(w.liveSlot(w.channels[i])).Store
			}
		}
	}))
}

// cores returns the stores and packagers.
func (w *world) cores() (all []*process) {
	for _, s := range w.stores {
		all = append(all, s.process)
	}
	for _, p := range w.packagers {
		all = append(all, p.process)
	}
	return all
}

// asReadBy returns an envelope as it passes between two nodes, of which one may not be upgraded yet.
func (p *process) asReadBy(peer *process, header wire.Header, envelope []byte) []byte {
	if p.now >= max(p.upgradedAt, peer.upgradedAt) {
		return envelope
	}
	if outcome.Version(envelope[0]) != outcome.OldestPeer {
		p.failf("gate opened early", "%s sends %s an envelope of version %d", p.name, peer.name, envelope[0])
	}
	body := envelope[len(wire.Seal(header, nil)):]
	header.Versions.Reads = outcome.OldestPeer
	return wire.Seal(header, body)
}

// checkGated demands that new fields of outcomes travel only in envelopes that an older release refuses.
func (s *storeNode) checkGated(h wire.Header, decrees ...outcome.Decree) {
	for _, d := range decrees {
		if d.Keyframes != (outcome.Keyframes{}) && h.Versions.Writes < outcome.Recorded {
			s.failf("new field before the gate", "%s names keyframes", s.name)
		}
	}
}
