package store

import (
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

func TestAStoreAccountsForABlackoutAfterItsOutcomesHaveGone(t *testing.T) {
	r, blackout := afterOneSlot(t), config.Blackout{From: 103, To: 106}
	r.replan(func(c *config.Cluster) {
		c.Edition++
		c.Regions, c.Retention = append(c.Regions, config.Region{Name: "south"}), 30*time.Second
		r.ch.Blackouts = []config.Blackout{blackout}
	})
	r.cutLinks([2]string{"a", "c"}, [2]string{"b", "c"})
	for range 90 {
		r.feed(time.Second)
		r.archive("north", 110, 1)
		r.archive("south", 110, 2)
	}
	r.cut = nil
	r.feed(10 * time.Second)
	r.restartAllAfter(time.Second)
	r.restartAllAfter(time.Second) // the second start reads a checkpoint
	for _, h := range r.hosts {
		if h.news().LowWatermark.Below != 110 {
			t.Fatalf("the low watermark of %s is %d", h.name, h.news().LowWatermark.Below)
		}
	}
	a, c := presentation.Accounts{r.hosts[0].Account(r.ch.Name, 104)}, presentation.Accounts{r.hosts[2].Account(r.ch.Name, 104)}
	if !a.CoverBlackouts(104, 115) || a.EndOf(blackout) != 106 || a.Cover(104, 115) {
		t.Errorf("a's account is %+v", a)
	}
	if c.CoverBlackouts(104, 106) {
		t.Errorf("c has missed those slots, and its account is %+v", c)
	}
}
