package sim

import (
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// One site has one stream of the primary, and the others have all of the backup. Stores then lose their
// disks, and learn the withheld tracks from packagers.
func TestTracksStayInStepWhenThePrimaryHasOnlySome(t *testing.T) {
	t.Parallel()
	withheld := 0
	for i := range uint64(24) {
		seed := i%2*PartSeeds + EvidenceSeeds + i
		r := play(seed, nil, func(w *world) {
			w.inputQuality = func(outcome.Site, timeline.Slot) quality { return programme }
			c := w.drawCluster()
			c.Channels = c.Channels[:1]
			w.build(c)
			w.runFor(grace + 3*w.segment())
			primary, ch := w.anySite(), w.channels[0]
			w.spoil(inactive, ^outcome.SiteSet(0).With(primary), w.liveSlot(ch)+ch.Slots(1), config.Forever)
			w.during(8*w.segment(), add(&w.sites[primary].input.dropped[w.dice.IntN(2)], 1))
			w.disaster(true)
		})
		if r.Violation != nil {
			t.Errorf("seed %d: %v", seed, r.Violation)
		}
		withheld += r.Marks["media withheld"]
	}
	if withheld == 0 {
		t.Error("no run withheld a track")
	}
}
