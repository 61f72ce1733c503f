package store

import (
	"strings"
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// That happens when the source is further ahead of the hosts than the notice is long.
func TestAnEndAmongDecidedSlotsTakesNoneBack(t *testing.T) {
	r := afterOneSlot(t)
	r.play(101, 110)
	r.replan(func(*config.Cluster) { r.ch.End = 105 })
	r.run(5 * time.Second)
	r.expectEnd(110, r.hosts...)

	r.replan(func(*config.Cluster) { r.ch.End = 2000 })
	r.run(5 * time.Second)
	r.expectEnd(110, r.hosts...)
}

func TestPlanningStoresAndCallingThemOffChangesNoVoter(t *testing.T) {
	r := afterOneSlot(t)
	before := r.cluster.Sites
	r.replan(func(c *config.Cluster) {
		for site := range c.Sites {
			at := r.now.Wall.Add(time.Hour + time.Duration(site)*time.Minute)
			c.Sites[site].Stores[0].Until, c.Sites[site].Stores[1].From = at, at
		}
	}, "a2", "b2", "c2")
	r.play(101, 105)
	r.replan(func(c *config.Cluster) { c.Sites = before })
	r.play(105, 110)
	r.expectVoters(5000, "a", "b", "c")
}

func TestAStoreThatIsAddedAfterAChannelsEndOwesItNothing(t *testing.T) {
	r := afterOneSlot(t)
	r.replan(func(*config.Cluster) { r.ch.End = 103 })
	r.play(101, 103)
	a2 := r.moveFirstSite(110)
	r.join(a2)
	r.run(time.Minute)
	if status := a2.Status(r.now); !status.Voting || len(status.Channels) > 0 {
		t.Fatalf("it says %+v", status)
	}
}

func TestAChannelThatWasNeverFedStartsAfterItsStoresLostTheirDisksAndMoved(t *testing.T) {
	r := newTrio(t)
	for _, h := range r.hosts {
		r.run(10 * time.Second)
		h.loseDisk()
	}
	r.run(10 * time.Second)
	r.replaceAllStores("a2", "b2", "c2")
	for _, h := range r.hosts {
		h.putInits()
	}
	n := r.ch.SlotAt(r.now.Wall) + 1
	r.play(n, n+3)
}

// The drained site's copy comes first, the next site's encoder is down, and the third's input is late.
func TestADrainedSitesCopyWaitsForAnySitesThatIsOnItsWay(t *testing.T) {
	r := afterOneSlot(t)
	r.replan(func(c *config.Cluster) { c.Sites[0].DrainFrom = r.ch.Start(101) })
	late := r.hosts[2]
	for n := int64(101); n < 115; n++ {
		r.deliver(n, "drained")
		r.run(600 * time.Millisecond)
		late.complete(r.ch, n, 7)
		r.run(time.Second)
		if e := late.channels[r.ch.ID()].tracks[0].Ledger().At(n); e == nil || e.Val.IsGap() || e.Val.Digest == outcome.Of([]byte("drained")).Digest {
			t.Fatalf("slot %d has %+v", n, e)
		}
	}
}

// Only the topology changes, and the channel stays as it was. The other sites' inputs may be later than a route waits for a sender.
func TestADrainedSiteIsChosenOnlyIfNoOtherHasACopyWithinASegment(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct {
		b, c time.Duration
		want string // any of these sites
	}{
		{0, 0, "b"},
		{700 * ms, 700 * ms, "b"},
		{1500 * ms, 1500 * ms, "bc"},
		{1500 * ms, 0, "bc"},
		{encoderDown, 600 * ms, "c"},
		{encoderDown, 1200 * ms, "c"},
		{encoderDown, 1800 * ms, "c"},
		{1200 * ms, encoderDown, "b"},
		{encoderDown, 5000 * ms, "a"},
		{encoderDown, encoderDown, "a"},
	} {
		r := newTrio(t)
		r.lagged(100, 101, nil) // shows that the encoders differ
		r.replan(func(c *config.Cluster) { c.Sites[0].DrainFrom = r.ch.Start(101) })
		r.lagged(101, 104, nil)
		chosen := r.lagged(104, 116, map[string]time.Duration{"b": test.b, "c": test.c})
		if len(chosen) < 10 || strings.Trim(chosen, test.want) != "" { // the last two may be undecided
			t.Errorf("with b %v and c %v late, slots are %q's; want %q's", test.b, test.c, chosen, test.want)
		}
	}
}
