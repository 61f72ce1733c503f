package store

import (
	"testing"
	"time"

	"lockstep/internal/plan/config"
)

// Store a dies, and its encoder then resends the slots of the outage to the store that has taken its place.
func TestAStoreTakesTheResentSlotsOfTheDeadStoreBeforeIt(t *testing.T) {
	for _, archived := range []bool{false, true} {
		r := afterOneSlot(t)
		r.hosts = r.hosts[1:]
		r.feed(30 * time.Second)
		r.join(r.replan(func(c *config.Cluster) {
			c.Sites[0].Stores[0].Until, c.Sites[0].Stores[1].From = r.ch.Start(120), r.ch.Start(120)
		}, "a2")...)
		successor := r.hosts[2]
		for range 30 {
			if archived {
				r.archive("north", 110, 1)
			}
			r.feed(time.Second)
		}
		if _, err := successor.Begin(Ref{Channel: r.ch, Slot: 100}, r.now); err != nil || !successor.sendLate(105, "resent") {
			t.Fatalf("archived: %t; %s says %v", archived, successor.name, err)
		}
		r.feed(10 * time.Second)
		r.expectLate(105, "resent")
	}
}

func TestASuccessorTakesAnUndecidedSlotOfTheDeadStore(t *testing.T) {
	r := afterOneSlot(t)
	r.hosts = r.hosts[1:]
	r.restartAllAfter(time.Minute)
	r.feed(10 * time.Second)
	from := r.ch.Start(r.ch.SlotAt(r.now.Wall) + 5)
	r.join(r.replan(func(c *config.Cluster) { c.Sites[0].Stores[0].Until, c.Sites[0].Stores[1].From = from, from }, "a2")...)
	successor := r.hosts[2]
	r.feed(30 * time.Second)
	r.expectStates("open", 105)
	if keep, err := successor.Begin(Ref{Channel: r.ch, Slot: 105}, r.now); !keep || err != nil {
		t.Fatalf("it keeps the slot: %t, and says %v", keep, err)
	}
	successor.complete(r.ch, 105, 1)
	r.feed(10 * time.Second)
	r.expectStates("media", 105)
}
