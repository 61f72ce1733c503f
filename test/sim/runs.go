package sim

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// FlawSeeds is where the seeds with flawed copies start, counted from 0, PartSeeds or TextSeeds.
const FlawSeeds = PartSeeds / 2

// lot returns a number that the seed and the keys fix. It leaves the dice alone, so each seed keeps its faults.
func (w *world) lot(keys ...any) uint64 { return xxh3.HashSeed(fmt.Appendln(nil, keys...), w.seed) }

// runName returns the name of the encoder's present run. One encoder in four has the habit of naming none.
func (e *encoderNode) runName() string {
	if e.lot(e.name)%4 == 0 {
		e.mark("encoder: no runs")
		return ""
	}
	e.mark("encoder: named runs")
	return fmt.Sprint(e.name, "-", e.incarnation)
}

// flawsAt returns the evidence against a site's copies of a slot. A site's copies have flaws never, always, or in half of the slots.
func (w *world) flawsAt(site outcome.Site, n timeline.Slot) outcome.Flaws {
	if w.seed%PartSeeds < FlawSeeds {
		return 0
	}
	habit := w.lot(site) % 3
	if habit == 0 || habit == 1 && w.lot(site, n)%2 == 0 {
		return 0
	}
	w.mark("flawed copy")
	return outcome.UnprovenJoin
}
