package store

import (
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/holdings"
	"lockstep/internal/store/policy"
)

func TestAnHeirTellsOperatorsOfTheSlotsThatItKeeps(t *testing.T) {
	r := afterOneSlot(t)
	heir := r.replan(func(c *config.Cluster) { r.ch.End, c.Sites[0].Stores[1].Group = 106, "spare" }, "a2")[0]
	r.supply(101, 106, copySize, r.hosts[:2]...)
	r.run(10 * time.Second)
	r.hosts = r.hosts[1:]
	r.replan(func(c *config.Cluster) {
		r.ch.Assigned = c.WithStore(r.ch, config.Assignment{From: r.now.Wall, Store: heir.name})
	})
	r.join(heir)
	hasCaughtUp := func() bool {
		var all holdings.Channel
		for _, h := range r.hosts {
			all = append(all, holdings.Store{Name: h.name, Site: h.site, Statement: new(h.Holdings(r.ch.Name, r.now))})
		}
		return all.CaughtUp(heir.name)
	}
	if hasCaughtUp() || len(heir.Slots(r.ch, 101, 106)) > 0 {
		t.Error("it counts before it has learnt anything")
	}
	r.run(policy.PresumedDown + 5*time.Second)
	reports := heir.TimedSlots(r.ch, 101, 106)
	if !hasCaughtUp() || len(reports) != 5 {
		t.Fatalf("it has caught up: %t; it describes %d slots", hasCaughtUp(), len(reports))
	}
	for _, report := range reports {
		if track := report.Tracks[0]; track.State != "media" || !track.Held || track.Own != "unknown" {
			t.Errorf("of slot %d it says %+v", report.Slot, track)
		}
	}
	for at, want := range map[time.Time]string{r.ch.Start(105): "a", r.now.Wall: heir.name} {
		if custody := r.cluster.Custody(0, r.ch, at); len(custody) != 1 || custody.At(101).Store != want {
			t.Errorf("at %v the site's slots are with %v, not %s", at, custody, want)
		}
	}
}
