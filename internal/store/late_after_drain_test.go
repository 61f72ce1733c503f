package store

import (
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

func TestALateCopyIsOfferedSoonThoughItsGapsVotersHaveBeenReplaced(t *testing.T) {
	r := withGaps(t)
	at := r.now.Wall.Add(20 * time.Second)
	next := r.replan(func(c *config.Cluster) {
		for site := range c.Sites {
			c.Sites[site].Stores[0].Until, c.Sites[site].Stores[1].From = at, at
		}
	}, "a2", "b2", "c2")
	r.join(next...)
	r.feed(time.Minute)
	r.hosts = next
	a2 := next[0]
	if !a2.sendLate(105, "late") {
		t.Fatal("it is not kept")
	}
	if r.feed(time.Minute); len(a2.reportLate("north", 1)) == 0 {
		openbug.Expect(t, "late-copy-waits-for-stopped-voters", "not offered").Error("it is not offered after a minute")
	}
	if r.feed(r.cluster.Retention + r.cluster.WaitForSite); len(a2.reportLate("north", 1)) != 1 {
		t.Error("the archives are never offered it")
	}
}
