package sim

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

// A match ends while every site is down, so its last window is all gaps. Two sites come back, and the third 20 s later.
func TestAMatchThatEndsInAnOutageIsClosedByTwoSites(t *testing.T) {
	t.Parallel()
	r := play(0, nil, func(w *world) {
		buildChannels(w, 1, 0, 1)
		w.runFor(2 * grace)
		ch := w.channels[0]
		window := time.Duration(w.cluster.Window) * w.segment()
		end := ch.SlotFrom(w.soon().Add(2 * window))
		if !w.publishFile(edited(w.cluster, func(c *config.Cluster) { c.Channels[0].End = end })) {
			t.Error("the end was refused")
		}
		w.runFor(grace)

		third := each(w.processesAt(2), (*process).kill)
		w.during(3*window, each(slices.Concat(w.processesAt(0), w.processesAt(1)), (*process).kill))
		w.runFor(5 * time.Second)
		lacks := func() timeline.Slot { return end - 1 - edgeOf(w.ownerOf(ch).views[ch]) }
		if lacks() > 0 {
			t.Errorf("the last playlist is late by %d segments; from the slot before its window on:\n%s", lacks(), ch.letters(end-w.cluster.Window-1, end))
		}
		if ch.undecided(end-w.cluster.Window-1, end-w.cluster.Window) == "" {
			t.Error("the slot before the window was given up, though the third site may have it")
		}
		w.during(0, third)
		if w.runFor(4 * grace); lacks() > 0 {
			t.Errorf("with all sites back, %d segments are not listed", lacks())
		}
		w.awaitRecovery()
	})
	if r.Violation != nil {
		t.Error(r.Violation)
	}
}

func TestARunningChannelsWindowDoesNotWaitForTheSlotBeforeIt(t *testing.T) {
	late := func(t *testing.T) testing.TB {
		return openbug.Expect(t, "slot-before-the-window-holds-up-live", "late at")
	}
	playSeeds(t, late, 740000059, 792000300, 500730006060, 2250740004541)
}
