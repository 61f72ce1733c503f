package store

import (
	"testing"
	"time"

	"lockstep/internal/cluster/config"
	"lockstep/internal/media/timeline"
)

func (r *trio) refilling(region string, id uint64, from, to timeline.Slot) {
	m := archivedTo(100, id)
	m.AlsoFrom, m.AlsoTo = from, to
	for _, h := range r.hosts {
		h.news().hearArchived(region, m)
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
	r.refilling("south", 2, 100, 130)
	r.pressAll()
	r.expectCopies(100, 130, 2)
	r.archive("south", 130, 2)
	r.pressAll()
	r.expectCopies(100, 110, 1)
	r.expectCopies(110, 125, 0)
	r.expectCopies(125, 130, 1)
	r.expectFloor(100)
}

func TestFullStoresCountShortArchivesWhileTheyKeepTheSlot(t *testing.T) {
	for keeps, copies := range map[time.Duration]int{12 * time.Hour: 0, 10 * time.Second: 2} {
		r := filled(t, 3)
		short := config.Archive{Retention: keeps}
		r.cluster.Regions = []config.Region{{Name: "north"}, {Name: "south", Archive: short}, {Name: "east", Archive: short}}
		r.archive("south", 120, 2)
		r.archive("east", 120, 3)
		r.run(time.Second)
		r.expectCopies(100, 120, 3)
		r.pressAll()
		r.expectCopies(100, 120, copies)
		r.expectCopies(120, 130, 2)
	}
}
