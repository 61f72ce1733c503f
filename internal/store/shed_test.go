package store

import (
	"fmt"
	"testing"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

func (r *trio) refilling(region string, id uint64, from, to timeline.Slot) {
	m := archivedTo(100, id)
	m.Verified = m.Verified.Union(span.Range(from, to))
	for _, h := range r.hosts {
		h.news().hearRegion(region, m)
	}
}

func (r *trio) pressAll() {
	for _, h := range r.hosts {
		h.press(100)
	}
	r.run(20 * time.Second)
}

func TestFullStoresCountARefillingArchiveForWhatItHasAndNoMore(t *testing.T) {
	r := filled(t, 3)
	r.refilling("north", 1, 110, 125)
	r.pressAll()
	r.expectCopies(100, 110, 2)
	r.expectCopies(110, 125, 1)
	r.refilling("north", 1, 110, 125)
	r.archive("south", 130, 2)
	r.pressAll()
	r.expectCopies(100, 110, 1)
	r.expectCopies(110, 125, 0)
	r.expectCopies(125, 130, 1)
	r.expectLowWatermark(100)
}

func TestFullStoresLeaveToRefillingArchivesOnlyWhatBothHave(t *testing.T) {
	r := filled(t, 3)
	r.refilling("north", 1, 110, 125)
	r.refilling("south", 2, 105, 130)
	r.pressAll()
	r.expectCopies(100, 105, 2)
	r.expectCopies(105, 110, 1)
	r.expectCopies(110, 125, 0)
	r.expectCopies(125, 130, 1)
}

func TestFullStoresLeaveNoSegmentToArchivesThatWillDeleteItEarly(t *testing.T) {
	const forever, short = 0, 12 * time.Hour
	for name, c := range map[string]struct {
		keeps  []time.Duration // the first region is silent
		copies int
	}{
		"one short archive":    {[]time.Duration{forever, short}, 2},
		"two short archives":   {[]time.Duration{forever, short, short}, 2},
		"a long and a short":   {[]time.Duration{forever, forever, short}, 1},
		"none is to keep more": {[]time.Duration{short, short, short}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := filled(t, 3)
			r.cluster.Regions = nil
			for i, keeps := range c.keeps {
				r.cluster.Regions = append(r.cluster.Regions, config.Region{Name: fmt.Sprint(i), Archive: config.Archive{Retention: keeps}})
			}
			for i, region := range r.cluster.Regions[1:] {
				r.archive(region.Name, 120, uint64(i+1))
			}
			r.run(time.Second)
			r.expectCopies(100, 120, 3)
			r.pressAll()
			r.expectCopies(100, 120, c.copies)
			r.expectCopies(120, 130, 2)
		})
	}
}
