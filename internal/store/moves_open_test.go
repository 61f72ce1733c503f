package store

import (
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/test/openbug"
)

// A packager of 1de96a6f has no link to a store that is given a channel after its end.
func TestAStoreThatIsGivenAnEndedChannelFreesItThoughOneRegionIsNotUpgraded(t *testing.T) {
	r := afterOneSlot(t)
	heir := r.replan(func(c *config.Cluster) {
		r.ch.End, c.Retention, c.Sites[0].Stores[1].Group = 106, time.Minute, "spare"
		c.Regions = []config.Region{{Name: "north"}, {Name: "south"}}
	}, "a2")[0]
	r.supply(101, 106, copySize, r.hosts[:2]...)
	r.run(10 * time.Second)
	r.hosts = r.hosts[1:]
	voters := r.hosts
	r.replan(func(c *config.Cluster) {
		r.ch.Assigned = c.WithStore(r.ch, config.Assignment{From: r.now.Wall, Store: heir.name})
	})
	r.join(heir)
	if r.run(30 * time.Second); !heir.holds(105) {
		t.Fatal("the new store has no copy")
	}
	all := r.hosts
	report := func(d time.Duration, southLinksTo []*host) {
		for range d / wire.ReportEvery {
			for i, linked := range [][]*host{all, southLinksTo} {
				region := r.cluster.Regions[i].Name
				for _, h := range linked {
					h.news().hearArchived(&health.Peer{Name: region + "-1", Place: region}, archivedTo(r.ch.End, uint64(i+1)))
				}
			}
			r.run(wire.ReportEvery)
		}
	}
	if report(5*time.Minute, voters); heir.holds(105) {
		openbug.Expect(t, "old-packager-delays-archiving", "still keeps").Error("the new store still keeps a match that both archives have")
	}
	if voters[0].holds(105) {
		t.Error("a store that hears both archives keeps its copy")
	}
	report(30*time.Second, all)
	r.expectCopies(101, 106, 0)
}
