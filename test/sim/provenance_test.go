package sim

import (
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

// One site has one stream of the primary, and the others have all of the backup.
func TestTracksStayInStepWhenThePrimaryHasOnlySome(t *testing.T) {
	t.Parallel()
	withheld := playPartOfThePrimary(t, true)
	if withheld > 0 {
		t.Errorf("%d tracks were withheld, though the backup was whole", withheld)
	}
}

// The others have only the backup's other stream. Stores then lose their disks, and learn the withheld tracks from packagers.
func TestTracksStayInStepWhenNeitherInputIsWhole(t *testing.T) {
	t.Parallel()
	if playPartOfThePrimary(t, false) == 0 {
		t.Error("no run withheld a track")
	}
}

func playPartOfThePrimary(t *testing.T, backupIsWhole bool) (withheld int) {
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
			lost := w.dice.IntN(2)
			undo := add(&w.sites[primary].input.dropped[lost], 1)
			for _, site := range w.sites {
				if !backupIsWhole && site.index != primary {
					undo = together(undo, add(&site.input.dropped[1-lost], 1))
				}
			}
			w.during(8*w.segment(), undo)
			w.disaster(true)
		})
		if r.Violation != nil {
			t.Errorf("seed %d: %v", seed, r.Violation)
		}
		withheld += r.Marks["media withheld"]
	}
	return withheld
}

func TestAFaultDoesNotSplitAMixedSlot(t *testing.T) {
	t.Parallel()
	r := Run(1250000100118, nil)
	if r.Violation != nil {
		t.Error(r.Violation)
	}
	if r.Marks[splitSlot] > 0 {
		openbug.Expect(t, "fault-splits-a-mixed-slot", splitSlot).Error(splitSlot)
	}
}
