package sim

import (
	"slices"
	"time"

	"lockstep/internal/outcome"
)

// disaster leaves fewer than two sites that remember, so that publishing waits for an operator's
// `lockstep recover`. Every node that knows an outcome is within reach, so none may change.
// With givesUp, the operator names a site that is down in --without.
func (w *world) disaster(givesUp bool) {
	if w.runFor(w.segment()); w.dice.chance(0.3) {
		w.moveStore(w.anySite())
	}
	w.runFor(w.dice.between(8*time.Second, 20*time.Second))
	a := w.anySite()
	b := (a + 1 + outcome.Site(w.dice.IntN(2))) % outcome.Sites
	lost, back := w.processesAt(int(a))[1:], nothing
	var absent, without []string
	if w.dice.chance(0.5) {
		w.mark("recover: two sites forgot")
		lost = append(lost, w.processesAt(int(b))[1:]...)
	} else {
		w.mark("recover: one site forgot while another is down")
		back = each(w.processesAt(int(b)), (*process).kill)
		for _, p := range w.processesAt(int(b))[1:] {
			absent = append(absent, p.name)
		}
		w.runFor(4 * w.segment())
	}
	// What they last said must arrive: an outcome that nobody heard is one that recover cannot keep.
	resume := each(lost, (*process).pause)
	w.runFor(max(100*ms, w.segment()/16+10*ms)) // longer than any link takes
	resume()
	w.amnesia = true
	for _, p := range lost {
		p.kill()()
		w.tracef("FAULT %s loses its disk", p.name)
		p.node.(*storeNode).wipe()
		p.node.(*storeNode).unseatFrom(w.now + time.Hour)
	}
	lostAt := w.now
	w.runFor(w.dice.between(time.Second, 20*time.Second))
	if givesUp {
		without = absent
	} else if len(absent) > 0 {
		w.abstainsUntil = lostAt + w.holdTime()
	}
	for _, p := range lost {
		w.tracef("the operator recovers %s", p.name)
		p.node.(*storeNode).core.Recover(p.instant(), without...)
		w.runFor(w.dice.between(0, 2*time.Second))
	}
	w.runFor(2*grace + w.catchUp)
	for _, p := range lost {
		p.node.(*storeNode).seated.on = true
	}
	w.runFor(max(0, w.abstainsUntil-w.now) + 3*w.segment()) // so that lag is judged while the site is still down
	back()
	if !w.lostForGood() {
		w.awaitRecovery()
	}
}

// holdTime is how long after the loss of a disk the live window may wait for a held slot.
func (w *world) holdTime() time.Duration {
	return time.Duration(w.cluster.Window+2+outcome.PauseSlots)*w.segment() + w.cluster.MaxSourceSkew
}

// absentWitness has two sites decide slots that the third and the packagers miss. One of the two then loses
// its disk, and recovers while the other is down. Live must go on, and no outcome may change.
func (w *world) absentWitness() {
	w.runFor(w.dice.between(8*time.Second, 20*time.Second))
	a := w.anySite()
	b := (a + 1 + outcome.Site(w.dice.IntN(2))) % outcome.Sites
	lost := w.processesAt(int(a))[1:]
	packagersBack := each(w.packagers, (*packagerNode).kill)
	w.runFor(w.segment())
	lateBack := each(w.processesAt(int(0+1+2-a-b)), (*process).kill)
	w.runFor(w.dice.between(w.segment(), 3*w.segment()))
	witnessBack := each(w.processesAt(int(b)), (*process).kill)
	w.amnesia = true
	for _, p := range lost {
		p.kill()()
		p.node.(*storeNode).wipe()
		p.node.(*storeNode).unseatFrom(w.now + time.Hour)
	}
	packagersBack()
	lateBack()
	w.runFor(w.dice.between(time.Second, 20*time.Second))
	for _, p := range lost {
		p.node.(*storeNode).core.Recover(p.instant())
	}
	w.runFor(2*grace + w.catchUp + w.holdTime())
	for _, p := range lost {
		p.node.(*storeNode).seated.on = true
	}
	w.runFor(3 * w.segment())
	witnessBack()
	if !w.lostForGood() {
		w.awaitRecovery()
	}
}

// lostForGood reports whether both copies of some listed segment are gone.
func (w *world) lostForGood() bool {
	for _, ch := range w.channels {
		for _, fates := range ch.fates {
			for _, s := range fates.Within(ch.First, w.liveSlot(ch)) {
				if f := &s.Val; f.announced && !f.value.IsGap() && !slices.ContainsFunc(f.copies, f.healsFrom) && s.From >= w.freeable(ch) {
					return true
				}
			}
		}
	}
	return false
}

// recoverForgetful is `lockstep recover`, which acts on the stores that say that they lost state. It is
// needed when a store lost its votes while one of another site was still to be admitted.
func (w *world) recoverForgetful() {
	for _, s := range w.stores {
		if s.core.Status(s.instant()).LostState {
			w.mark("recover: one loss soon after another")
			w.amnesia, w.recovered = true, true
			w.listWhatStoresKnow()
			s.core.Recover(s.instant())
		}
	}
}

// listWhatStoresKnow binds a `recover` to the rows that reached no packager, if a store can still tell of them.
func (w *world) listWhatStoresKnow() {
	for _, ch := range w.channels {
		for track, fates := range ch.fates {
			for i := range fates {
				f, n := &fates[i].Val, fates[i].From
				f.listed = f.listed || f.inRow && slices.ContainsFunc(w.stores, func(s *storeNode) bool {
					reports := s.core.Slots(ch.Channel, n, n+1)
					return len(reports) > 0 && reports[0].Tracks[track].State != "open"
				})
			}
		}
	}
}

// healsFrom reports whether a copy is the chosen one, and its store took it. Bytes that came without
// their init segment lie on a disk, but were never a copy.
func (f *fate) healsFrom(c *heldCopy) bool {
	return c.Value == f.value.Value && c.intact() && c.known()
}
