package sim

import (
	"testing"
	"time"

	"lockstep/internal/ingest"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

// playLoss plays a fault, which returns the slots that an encoder made whole and that are at stake.
// None of them may be a gap, nor any that is over two segments away from them.
func playLoss(t *testing.T, habits config.Habits, fault func(w *world, ch *channel) (from, to timeline.Slot)) {
	if lost := playBoundedLoss(t, habits, fault); lost > 0 {
		t.Errorf("%d segments that were made whole are gaps", lost)
	}
}

// playBoundedLoss only counts the gaps among the slots at stake.
func playBoundedLoss(t *testing.T, habits config.Habits, fault func(w *world, ch *channel) (from, to timeline.Slot)) (lost int) {
	t.Parallel()
	r := play(1, nil, func(w *world) {
		buildConnected(w, 0, habits)
		w.during(15*time.Second, nothing)
		ch := w.channels[0]
		began := w.liveSlot(ch) - 4
		from, to := fault(w, ch)
		w.during(40*time.Second, nothing)
		lost = ch.unpublished(from, to)
		if count := ch.unpublished(began, from-2) + ch.unpublished(to+2, w.liveSlot(ch)-3); count > 0 {
			t.Errorf("%d segments from before or after the fault were not published", count)
		}
	})
	if r.Violation != nil {
		t.Error(r.Violation)
	}
	return lost
}

func dropInput(s *site) (undo func()) {
	return together(add(&s.input.dropped[0], 1), add(&s.input.dropped[1], 1))
}

func killEncoder(s *site) (undo func()) { return s.encoder.kill() }

func TestEncodersThatRestartWhileTheirStoresAreDownKeepWhatTheyMade(t *testing.T) {
	playLoss(t, config.Habits{}, func(w *world, ch *channel) (from, to timeline.Slot) {
		from = w.liveSlot(ch)
		startStores := each(w.stores, (*storeNode).kill)
		w.during(30*time.Second, nothing)
		to = w.liveSlot(ch)
		w.during(100*ms, each(w.sites[:], killEncoder))
		w.during(10*time.Second, startStores)
		return from, to
	})
}

func TestASpoolOutlastsKeepAPowerCutAndNewInitSegments(t *testing.T) {
	playLoss(t, config.Habits{Restarts: config.NewDates}, func(w *world, ch *channel) (from, to timeline.Slot) {
		from = w.liveSlot(ch)
		startStores := each(w.stores, (*storeNode).kill)
		w.during(4*time.Minute, nothing)
		to = w.liveSlot(ch)
		w.during(100*ms, each(w.sites[:], func(s *site) func() { return s.encoder.cutPower() }))
		w.during(10*time.Second, startStores)
		return from, to
	})
}

func TestOutsideEncodersWhoseConnectionsAreClosedLeaveNoGap(t *testing.T) {
	playLoss(t, config.Habits{NoProgressReports: true, Whole: true}, func(w *world, ch *channel) (from, to timeline.Slot) {
		w.statedHabits.Silence = ingest.SilenceKept
		w.during(2*w.segment(), nothing)
		return w.closeEncodersOff(ch)
	})
}

func TestOutsideEncodersThatStateNothingLoseNoSlotBeyondTheCut(t *testing.T) {
	if lost := playBoundedLoss(t, config.Habits{NoProgressReports: true, Whole: true}, (*world).closeEncodersOff); lost > 0 {
		openbug.Expect(t, "outside-encoder-taken-for-dead", "are gaps").Errorf("%d segments that were made whole are gaps", lost)
	}
}

// closeEncodersOff closes and refuses their connections for a while, and returns the slots of that time.
func (w *world) closeEncodersOff(ch *channel) (from, to timeline.Slot) {
	from = w.liveSlot(ch)
	w.during(20*time.Second, each(w.sites[:], func(s *site) func() {
		node := w.storeAt(s.index)
		node.later(2*ms, func() { node.hangUp(s.encoder.name) })
		return cut(&w.net[s.index][s.index])
	}))
	return from, w.liveSlot(ch)
}

// The second site is down. The third has the media, but is cut off until 30 s after the other two have met.
func TestAnOldSlotWaitsForTheOnlySiteThatHasIt(t *testing.T) {
	firstSiteHas := func(fault func(*world) (undo func())) func(*world, *channel) (from, to timeline.Slot) {
		return func(w *world, ch *channel) (from, to timeline.Slot) {
			startSecond, healThird := each(w.processesAt(1), (*process).kill), w.harm(2, true, true, 1, cut)
			w.during(10*time.Second, nothing)
			from = w.liveSlot(ch)
			w.during(time.Second, fault(w))
			to = w.liveSlot(ch) + 1
			w.during(40*time.Second, startSecond)
			w.during(30*time.Second, healThird)
			return from, to
		}
	}
	t.Run("the first site restarts", func(t *testing.T) {
		playLoss(t, config.Habits{}, firstSiteHas(func(w *world) func() { return each(w.processesAt(0), (*process).kill) }))
	})
	t.Run("its input drops out", func(t *testing.T) {
		playLoss(t, config.Habits{}, firstSiteHas(func(w *world) func() { return dropInput(w.sites[0]) }))
	})
}
