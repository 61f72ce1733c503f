package sim

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store/statelog"
)

// controlSceneEvery is how many seeds apart controlScenes are played.
const controlSceneEvery = 50

var controlScenes = []scene{
	{"the control log fails among changes and faults", nil, func(w *world) {
		for range 2 {
			w.anyChange(w.anySite())
			w.round(append(w.drawTroubles(), controlFaults...))
		}
	}},
	{"the control log is down through a move and a lost disk", nil, func(w *world) {
		w.unlucky = w.anySite()
		w.during(0, nothing)
		w.moveStore(w.anySite())
		w.runFor(2 * time.Second)
		defer w.stopLog()()
		w.runFor(w.dice.between(0, 3*config.MinNotice))
		w.during(time.Second, faultNamed("empty disk").begin(w, w.unlucky))
		w.runFor(2 * config.MinNotice)
		w.awaitRecovery()
		w.during(3*grace, w.killSite(w.unlucky+1)) // so the store must have been admitted
	}},
	{"a channel is created after a lost disk, while another site is down", []setting{oneChannel}, func(w *world) {
		w.unlucky = w.anySite()
		w.during(time.Second, faultNamed("empty disk").begin(w, w.unlucky))
		w.runFor(3 * w.admission())
		w.awaitRecovery()
		down := w.killSite(w.unlucky + 1)
		w.addChannelAt(w.soon())
		w.during(4*config.MinNotice, down)
	}},
	{"a channel is deleted and created again", []setting{oneChannel}, func(w *world) {
		w.unlucky = w.anySite()
		w.during(0, nothing)
		w.addChannelAt(w.soon().Add(20 * time.Second))
		created := w.cluster.Channels[1]
		w.runFor(2 * time.Second)
		if w.dice.chance(0.7) { // so that its first voter set has a successor
			w.during(0, faultNamed("empty disk").begin(w, w.unlucky))
		}
		w.runFor(w.dice.between(0, 6*time.Second))
		missing := w.someMissFiles(w.anySite())
		w.publishFile(edited(w.cluster, func(c *config.Cluster) { c.Channels = c.Channels[:1] }))
		w.channels[1].added = w.now + time.Hour // no viewer is owed it meanwhile
		w.runFor(w.dice.between(0, 8*time.Second))
		w.publishFile(edited(w.cluster, func(c *config.Cluster) { c.Channels = append(c.Channels, new(*created)) }))
		w.channels[1].added = w.now
		w.moveStore(w.anySite())
		w.during(w.dice.between(0, 40*time.Second), missing)
		w.runFor(4 * config.MinNotice)
	}},
	{"a recovery of the control log loses a change", nil, func(w *world) {
		for range 2 {
			w.during(0, nothing)
			older, site := w.cluster, w.anySite()
			missing := w.someMissFiles(w.anySite())
			pick(w.dice, func() { w.moveStore(site) }, func() { w.publishFile(edited(w.cluster, w.endSoon)) }, w.changeLadder, w.changeLadder)()
			w.runFor(w.dice.between(0, 1500*ms))
			lasts := 3 * config.MinNotice
			if len(w.cluster.Channels[0].Tracks) > len(older.Channels[0].Tracks) {
				lasts = config.MinNotice / 3 // once a track has started, the operator must add it again
			}
			outage := w.stopLog()
			w.during(w.dice.between(0, lasts), nothing)
			w.recoverLog(older)
			for _, s := range w.stores {
				if s.site == site {
					s.awaitMembershipFrom(w.now)
				}
			}
			w.during(0, together(outage, missing))
			w.runFor(3 * config.MinNotice)
		}
	}},
	{"a channel leaves its group's shares, and comes back", nil, func(w *world) {
		w.during(w.segment(), nothing)
		old, ch := slices.Clone(w.stores), w.channels[0]
		if w.addGroup() == nil {
			return
		}
		w.runFor(config.MoveTakes + 3*config.MinNotice + w.cluster.Retention)
		w.awaitRecovery()
		w.spread(edited(w.cluster, func(c *config.Cluster) { c.Channels[0].Group, c.Channels[0].Moves = ch.LastGroup(), nil }))
		w.runFor(3 * grace)
		w.checkDropped(ch, old)
		w.spread(edited(w.cluster, func(c *config.Cluster) { c.Channels[0].Moves = []config.Move{{From: w.soon()}} }))
		for _, s := range old {
			s.awaitMembershipFrom(w.now + config.MoveTakes + 2*config.MinNotice)
		}
		// Its first voters hear only each other for a while.
		w.during(w.dice.between(0, 2*grace), each(w.stores[len(old):], (*storeNode).pause))
		w.runFor(config.MoveTakes + 4*config.MinNotice)
	}},
	{"stores lose power again and again as a channel is created", []setting{oneChannel}, func(w *world) {
		w.addChannelAt(w.soon())
		for range 150 {
			w.during(0, faultNamed("power cut in mid-write").begin(w, w.anySite()))
			w.runFor(w.dice.between(0, 300*ms))
		}
	}},
}

func oneChannel(_ *world, c *config.Cluster) { c.Channels = c.Channels[:1] }

func (w *world) killSite(site outcome.Site) (undo func()) {
	return each(w.processesAt(int(site%outcome.Sites)), (*process).kill)
}

// checkDropped demands that the stores' votes logs have no snapshot of a channel.
func (w *world) checkDropped(ch *channel, stores []*storeNode) {
	id := binary.LittleEndian.AppendUint64(nil, ch.id)
	for _, s := range stores {
		_, saved, err := statelog.Open(s.backUp().votes)
		if err != nil || slices.ContainsFunc(saved.Batches, func(records []byte) bool { return bytes.Contains(records, id) }) {
			w.failf("channel kept", "%s still has %s, or cannot be read: %v", s.name, ch.Name, err)
		}
		delete(s.lowWatermarks, ch)
	}
}
