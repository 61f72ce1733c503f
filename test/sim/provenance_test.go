package sim

import (
	"flag"
	"io"
	"os"
	"strconv"
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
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

var mixedSeeds = flag.Uint64("mixed-seeds", 24, "how many seeds play faults in mixed slots, from -first on; 1 prints every event")

func TestAFaultDoesNotSplitAMixedSlot(t *testing.T) {
	t.Parallel()
	r := Run(1250000100118, nil)
	if r.Violation != nil {
		t.Error(r.Violation)
	}
}

// Nearly every slot is mixed, and one site fails again and again, just as it has offered, voted or decided.
func TestMixedSlotsStayWholeWhileOneSiteKeepsFailing(t *testing.T) {
	t.Parallel()
	var trace io.Writer
	if *mixedSeeds == 1 {
		trace = os.Stdout
	}
	for i := *first; i < *first+*mixedSeeds; i++ {
		t.Run(strconv.FormatUint(i, 10), func(t *testing.T) {
			t.Parallel()
			r := play(i%2*PartSeeds+EvidenceSeeds+i, trace, (*world).failInMixedSlots)
			if r.Violation != nil {
				t.Error(r.Violation)
			}
		})
	}
}

func (w *world) failInMixedSlots() {
	failing := w.anySite()
	w.inputQuality = func(site outcome.Site, n timeline.Slot) quality {
		asUsual := w.lot("input", site, n)%6 != 0
		if (site == failing) == asUsual {
			return programme
		}
		return inactive
	}
	c := w.drawCluster()
	c.Channels = c.Channels[:1]
	w.build(c)
	w.runFor(grace + 3*w.segment())
	for range 6 {
		restoreInput := nothing
		if w.dice.chance(0.3) {
			restoreInput = add(&w.sites[failing].input.dropped[w.dice.IntN(2)], 1)
		}
		w.awaitMoment(failing, pick(w.dice, moments[:3]...))
		f := faultNamed(pick(w.dice, "cut off a site", "partial partition", "one-way partition", "flapping links", "slow and lossy links",
			"kill a store", "restart a store", "pause a store", "power cut at a site", "slow disk"))
		undo := f.begin(w, failing)
		w.tracef("FAULT %s, site %d", f.name, failing)
		w.during(w.dice.between(0, 3*w.segment()), together(undo, restoreInput))
		w.runFor(w.dice.between(0, 4*w.segment()))
	}
	w.runFor(4 * w.segment())
}
