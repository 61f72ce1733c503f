package sim

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store"
)

// playLostDisk feeds one site, which may be cut off for a while, and takes its store's disk soon after an upload's answer.
// Every segment that the store had called saved must still be served. If the encoder keeps segments, so must all that it had accepted.
func playLostDisk(seed uint64, habits config.Habits) (r Result, atStake int) {
	r = play(seed, traceOf(seed), func(w *world) {
		buildWaiting(w, 0, habits, 0)
		ch, fed := w.channels[0], w.anySite()
		s := w.storeAt(fed)
		for _, other := range w.sites {
			if other.index != fed {
				dropInput(other)
			}
		}
		w.during(15*time.Second, nothing)
		from, heal := w.liveSlot(ch), nothing
		if w.dice.chance(0.5) {
			heal = w.harm(int(fed), true, true, 1, cut)
			w.during(w.dice.skewed(time.Second, 100*time.Second), nothing)
		}
		last := w.liveSlot(ch)
		for !s.hasAccepted(ch, 0, last) {
			w.runFor(ms)
		}
		w.runFor(w.dice.skewed(0, 3*time.Second))

		var owed []lateKey
		for track := range ch.Tracks {
			for n := from; n <= w.liveSlot(ch); n++ {
				custody := s.core.CustodyOf(store.Ref{Channel: s.loaded.Channel(ch.Name), Track: track, Slot: n}, n+1)
				if custody == wire.Received && s.hasAccepted(ch, track, n) {
					atStake++
				}
				if custody == wire.Saved || owes(habits) && s.hasAccepted(ch, track, n) {
					owed = append(owed, lateKey{track: track, slot: n})
				}
			}
		}
		start := s.kill()
		s.wipe()
		w.during(w.dice.skewed(100*ms, 10*time.Second), together(start, heal))
		w.during(40*time.Second, nothing)
		for _, k := range owed {
			if !ch.isServed(k.track, k.slot) {
				w.failf("saved segment lost", "%s %d/%d has gone with the disk of %s", ch.Name, k.track, k.slot, s.name)
			}
		}
	})
	return r, atStake
}

func (s *storeNode) hasAccepted(ch *channel, track int, n timeline.Slot) bool {
	return slices.ContainsFunc(ch.fate(track, n).copies, func(c *heldCopy) bool { return c.at == s && c.savedAt > 0 })
}

// isServed reports whether a slot is listed with media that a store has or has freed on the archives' word, or an archive has its late copy.
func (ch *channel) isServed(track int, n timeline.Slot) bool {
	f := ch.fate(track, n)
	if f.announced && !f.value.IsGap() {
		return slices.ContainsFunc(f.copies, func(c *heldCopy) bool { return c.Digest == f.value.Digest && !c.ruined })
	}
	return slices.ContainsFunc(ch.late.all, func(l *lateFate) bool { return l.track == track && l.slot == n && len(l.archives) > 0 })
}

func TestWhatWasCalledSavedOutlastsTheDiskThatTookIt(t *testing.T) {
	for name, habits := range map[string]config.Habits{"own encoder": {}, "outside encoder": {NoProgressReports: true, NoResends: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			atStake := 0
			for n := range max(*seeds/28, 1) {
				r, more := playLostDisk(*first+n, habits)
				if atStake += more; r.Violation != nil {
					t.Errorf("seed %d: %v", *first+n, r.Violation)
				}
			}
			if atStake == 0 {
				t.Error("no disk was taken while it had the only copy of a segment")
			}
		})
	}
}
