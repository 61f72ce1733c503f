package store

import (
	"testing"
	"time"

	"lockstep/internal/outcome"
)

// Sites a and b hold slot 100. Site a's entry names c in place of b, as it does once c has held the
// bytes and forgotten them, and c's entry counts on a and b.
func TestAStoreThatForgotTakesNoPeersWordForTheOtherHolder(t *testing.T) {
	for _, how := range []string{"empty disk", "restart during the refill", "archived", "old disk"} {
		t.Run(how, func(t *testing.T) {
			r := newTrio(t)
			a, b := r.hosts[0], r.hosts[1]
			entryAt := func(h *host) *entry { return &h.channels[r.ch.ID()].tracks[0].ledger.At(100).Val }
			r.supply(100, 101, 1, a, b)
			r.run(5 * TickEvery)
			r.supply(101, 103, 1, r.hosts...)
			r.run(time.Second)
			entryAt(a).Holders = 0b101

			if how == "old disk" {
				*entryAt(b) = entry{Choice: entryAt(a).Choice, file: entryAt(b).file}
				b.forget(b.history.Now, "a test")
			} else {
				b.saved = Saved{}
				b.mustOpen()
			}
			switch how {
			case "restart during the refill":
				b.stalled = true
				r.run(startDelay + time.Second)
				b.stalled = false
				b.mustOpen()
			case "archived":
				b.channels[r.ch.ID()].hearArchived("north", outcome.Mark{Below: 102, Run: 100})
			}
			if r.run(startDelay + time.Second); !entryAt(b).held {
				t.Fatalf("only site a holds the segment; b has %+v", entryAt(b))
			}
		})
	}
}

func TestOnlyAStoreThatForgotFetchesWhatBothPeersHoldAndOnlyOnce(t *testing.T) {
	r := newTrio(t)
	c := r.hosts[2]
	r.supply(100, 105, 1, r.hosts[:2]...)
	restart := func(want int) {
		t.Helper()
		c.fetched = nil
		c.mustOpen()
		if r.run(startDelay + time.Second); len(c.fetched) != want || c.Status(r.now).Channels[0].Unrepaired > 0 {
			t.Fatalf("it fetched %v, and has %d to repair", c.fetchedSlots(), c.Status(r.now).Channels[0].Unrepaired)
		}
	}
	restart(0)
	c.saved = Saved{}
	restart(5)
	n := r.ch.SlotAt(r.now.Wall) + 1
	r.supply(n, n+5, 1, r.hosts[:2]...)
	restart(0)
}
