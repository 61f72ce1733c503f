package sim

import (
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"lockstep/internal/plan/config"
)

// cutByClosing closes every encoder's connections, and refuses new ones.
func (w *world) cutByClosing() (undo func()) {
	return each(w.sites[:], w.disconnect)
}

// playClosedCut cuts every encoder off for 30 s, and then plays the rest.
func playClosedCut(seed uint64, rest func(w *world)) Result {
	return play(seed, traceOf(seed), func(w *world) {
		longRetention := func(_ *world, c *config.Cluster) { c.Retention = 100 * time.Second }
		w.perform(scene{"closed cut", []setting{twoSeconds, dutiful, longRetention}, func(w *world) {
			w.during(30*time.Second, w.cutByClosing())
			rest(w)
		}}, w.drawCluster())
	})
}

// eachSeed plays 1 in 56 of the seeds that -first and -seeds name, in parallel.
func eachSeed(t *testing.T, play func(t *testing.T, seed uint64)) {
	for n := range max(*seeds/56, 1) {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			play(t, *first+n)
		})
	}
}

func TestACutByClosedConnectionsIsKeptAsLateCopies(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		r := playClosedCut(seed, func(w *world) { w.runFor(95 * time.Second) })
		if r.Violation != nil || r.Marks["late copy demanded"] < 10 || r.Marks["late copy archived"] < 10 {
			t.Errorf("seed %d: %d late copies demanded and %d archived; violation: %v", seed, r.Marks["late copy demanded"], r.Marks["late copy archived"], r.Violation)
		}
	})
}

// The faults begin as the late copies come, so they strike while those are being decided and archived.
func TestLateCopiesThroughFaults(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		r := playClosedCut(seed, func(w *world) {
			w.unlucky = w.anySite()
			w.runFor(w.dice.skewed(0, time.Second))
			w.disturb(w.drawMenu(), w.dice.skewed(2*time.Second, 20*time.Second), nil)
			w.heal(func(*activeFault) bool { return true })
			w.runFor(80 * time.Second)
		})
		if r.Violation != nil {
			t.Errorf("seed %d: %v", seed, r.Violation)
		}
	})
}

// Only one store hears of the takedown, at any moment from before the copies come. No archive takes them, so nothing else frees them.
func TestStoresFreeTheLateCopiesOfATakedownAndTakeNoOthers(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		r := playClosedCut(seed, func(w *world) {
			ch, s := w.channels[0], w.voter(w.channels[0], w.anySite(), w.liveSlot(w.channels[0]))
			takedown := config.Takedown{Channel: ch.Name, From: w.liveSlot(ch) - 12, To: w.liveSlot(ch) - 6}
			from, to := takedown.Slots(ch.Channel)
			ch.late.takenDown = [2]int64{from, to}
			w.runFor(w.dice.skewed(0, 3*time.Second))
			s.every(time.Second, func() { s.core.Forsake(takedown, s.instant()) })
			w.runFor(20 * time.Second)
			for n := from; n < to; n++ {
				copies := ch.fate(0, n).copies
				if len(copies) == 0 || slices.ContainsFunc(copies, (*heldCopy).known) {
					w.failf("takedown undone", "of %d copies of slot %d, a store still serves one", len(copies), n)
				}
			}
		})
		if r.Violation != nil {
			t.Errorf("seed %d: %v", seed, r.Violation)
		}
	})
}

// traceOf prints every event of the seed that -replay names.
func traceOf(seed uint64) io.Writer {
	if seed == *replay {
		return os.Stdout
	}
	return nil
}
