package sim

import (
	"fmt"
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// manyStores gives each site so many stores, each in a group of its own or all in one.
func manyStores(count int, grouped bool) setting {
	return func(_ *world, c *config.Cluster) {
		for i := 1; i < count; i++ {
			group := ""
			if grouped {
				group = fmt.Sprint("g", i)
				c.Regions[0].Packagers = append(c.Regions[0].Packagers, config.Packager{Name: "r0" + group, Region: c.Regions[0].Name, Group: group})
			}
			for site := range c.Sites {
				c.Sites[site].Stores = append(c.Sites[site].Stores, config.Store{Name: fmt.Sprint(c.Sites[site].Name, i+1), Site: outcome.Site(site), Group: group})
			}
			for j := i; j < len(c.Channels); j += count {
				c.Channels[j].Group = group
			}
		}
	}
}

// Each store paces its own fetches, and all of a site's share its links.
func TestManyStoresTogetherRefillASiteAtLittleCostToLive(t *testing.T) {
	emptied := func(w *world) {
		w.during(time.Second, each(w.storesOf(2), func(s *storeNode) func() {
			defer s.wipe()
			return s.kill()
		}))
		w.runFor(3 * time.Second)
	}
	lost := func(w *world) {
		each(w.processesAt(0), (*process).kill)
		w.runFor(10*time.Second + w.segment()/2)
	}
	for name, c := range map[string]struct {
		layout setting
		fault  func(*world)
	}{
		"twelve groups lose their disks":     {manyStores(12, true), emptied},
		"four groups lose a site":            {manyStores(4, true), lost},
		"a group of six stores loses a site": {manyStores(6, false), lost},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onReference(t, 0, func(t *testing.T, w *world) {
				w.unlucky = 2
				w.runFor(38 * time.Second)
				c.fault(w)
				took, lag := w.until(w.repaired)
				end := w.now + 10*time.Second
				_, usual := w.until(func() bool { return w.now >= end })
				t.Logf("%v more to make up copies; worst lag %v meanwhile, and %v after", took, lag, usual)
				if took > 45*time.Second || lag > usual+150*ms {
					t.Fail()
				}
			}, c.layout)
		})
	}
}
