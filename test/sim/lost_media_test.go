package sim

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// playLoss plays a fault, which returns the slots that an encoder made whole and that are at stake.
// None of them may be a gap, nor any that is over two segments away from them.
func playLoss(t *testing.T, habits config.Habits, fault func(w *world, ch *channel) (from, to timeline.Slot)) {
	t.Parallel()
	r := play(1, nil, func(w *world) {
		buildWaiting(w, 0, habits, 0)
		w.during(15*time.Second, nothing)
		ch := w.channels[0]
		began := w.liveSlot(ch) - 4
		from, to := fault(w, ch)
		w.during(40*time.Second, nothing)
		if lost := ch.unpublished(from, to); lost > 0 {
			t.Errorf("%d segments that were made whole are gaps", lost)
		}
		if count := ch.unpublished(began, from-2) + ch.unpublished(to+2, w.liveSlot(ch)-3); count > 0 {
			t.Errorf("%d segments from before or after the fault were not published", count)
		}
	})
	if r.Violation != nil {
		t.Error(r.Violation)
	}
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
