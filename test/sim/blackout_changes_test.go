package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lockstep/internal/plan/config"
)

// An operator moves a blackout's start and end among a few values, so that plans often come back to what an earlier one had.
// Each store hears of the plans at its own pace, and sites are cut off in turn. The judges demand one outcome of each slot
// in every region, and the slate in every slot for which the API has vouched. It plays one seed for every 14 of -seeds.
func TestAnySequenceOfChangesToABlackout(t *testing.T) {
	for n := range *seeds / 14 {
		seed := *first + n + n%2*PartSeeds
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := play(seed, nil, (*world).changeABlackout)
			if r.Violation != nil {
				t.Error(r.Violation)
			}
		})
	}
}

func (w *world) changeABlackout() {
	c, d := w.drawCluster(), w.dice
	c.Channels = c.Channels[:1]
	w.build(c)
	w.keepNotingStarts()
	w.runFor(grace + 3*w.segment())
	ch, hearAll := w.channels[0], each(w.storeProcesses(), (*process).missFiles)
	set := func(all ...config.Blackout) {
		w.editBlackouts(func(whole *config.Channel) { whole.Blackouts = all })
	}
	for range 4 {
		now := ch.SegmentOf(w.slotNow(ch))
		for range 2 + d.IntN(6) {
			if d.chance(0.15) {
				set()
			}
			set(config.Blackout{From: now + pick[int64](d, 0, 0, 0, 0, 2), To: pick(d, now+7, now+10, config.Forever, config.Forever)})
			w.runSlowPlans(pick(d, 0, 0, w.segment()))
		}
		w.during(d.between(0, 4*w.segment()), w.harm(int(w.anySite()), true, true, 1, cut))
		w.runSlowPlans(12 * w.segment())
	}
	last := config.Blackout{From: ch.SegmentOf(w.slotNow(ch)), To: config.Forever}
	set(last)
	set()
	set(last)
	hearAll()
	w.runFor(grace + 4*w.segment())
	if !ch.IsConfirmed(ch.Blackouts[0]) {
		w.failf("not begun", "every store has %+v, and the log has %+v", ch.Blackouts, ch.BlackoutStarts)
	}
}

// runSlowPlans lets time pass, and now and then takes a store one plan or a few further.
func (w *world) runSlowPlans(d time.Duration) {
	for end := w.now + d; w.now < end; w.runFor(w.dice.between(0, w.segment())) {
		s, plans := pick(w.dice, w.stores...), w.control.plans
		next := slices.Index(plans, s.file) + pick(w.dice, 0, 1, 1, 1, 2, 5)
		s.file = plans[min(next, len(plans)-1)]
		s.later(0, s.reload)
	}
}
