package store

import (
	"testing"
	"time"
)

// While a is down, c has no copy, and b's encoder is slow to deliver the only one. Then a returns, and
// takes a while to reach b. By then the slot is old, and c's impatience of its live days must not count.
func TestAnOldSlotWaitsForASiteThatOnePeerHears(t *testing.T) {
	r := afterOneSlot(t)
	all := r.hosts
	a, b, c := all[0], all[1], all[2]
	owe := func(d time.Duration) {
		for end := r.now.Mono + d; r.now.Mono < end; r.run(StateEvery) {
			for _, h := range r.hosts {
				st := ProgressReport{Now: r.now.Wall.Sub(r.ch.Epoch)}
				if h == b {
					st.Pending = [][]Slots{{{From: 101, To: 102}}}
				}
				h.State(r.ch, st, r.now)
			}
		}
	}
	r.hosts = all[1:]
	owe(30 * time.Second)

	r.hosts, r.cut = all, map[[2]string]bool{{a.name, b.name}: true, {b.name, a.name}: true}
	a.mustOpen()
	owe(6 * time.Second)

	r.cut = nil
	b.complete(r.ch, 101, 1)
	r.feed(3 * time.Second)
	c.expectMedia(101, 102)
}
