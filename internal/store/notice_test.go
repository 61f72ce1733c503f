package store

import (
	"testing"
	"time"

	"lockstep/internal/cluster/config"
)

func TestAShorterRetentionFreesNothingUntilItsRegionHasPutItInForce(t *testing.T) {
	const short = 20 * time.Second
	for _, seenIt := range []bool{false, true} {
		r := filled(t, 3)
		r.cluster.Retention = 30 * time.Second
		r.cluster.Regions = []config.Region{{Name: "south"}, {Name: "north"}, {Name: "west"}}
		r.cluster.Regions[1].Archive.Retention, r.cluster.Regions[2].Archive.Retention = short, short
		report := func(region int, keeps time.Duration) {
			m := archivedTo(130, uint64(region+1))
			if m.Keeps = keeps; region == 0 {
				m.Below = 100 // south is behind
			}
			for _, h := range r.hosts {
				h.news().hearArchived(r.cluster.Regions[region].Name, m)
			}
		}
		expect := func(copies int) {
			t.Helper()
			report(1, short)
			report(2, short)
			r.run(2 * time.Minute)
			r.expectCopies(100, 130, copies)
			if full := r.hosts[0].news(); full.inTwoArchives(110) != (copies == 0) || full.inOneArchive(110) != (copies == 0) {
				t.Fatalf("a full disk would judge otherwise: %+v", full.archives)
			}
		}
		expect(3)
		if r.cluster.Regions[0].Archive.Retention = short; seenIt {
			report(0, 0)
		}
		expect(3)
		for _, h := range r.hosts {
			h.mustOpen()
		}
		expect(3)
		report(0, short)
		expect(0)
	}
}
