package store

import (
	"testing"
	"time"

	"lockstep/internal/outcome"
)

// Running time passes slowly for stores that are overloaded, so a dead peer stays live to them for many seconds.
func TestStoresThatAreBehindRouteALateSlotRoundADeadSender(t *testing.T) {
	r := afterOneSlot(t)
	r.deliver(101, "a", "b", "c")
	r.run(time.Second)
	limp := func(until time.Time) { r.starve(until.Sub(r.now.Wall), 10*TickEvery) }
	limp(r.ch.Start(103))
	r.hosts = r.hosts[1:]
	limp(r.ch.Start(103).Add(1500 * time.Millisecond))
	for _, h := range r.hosts {
		r.check(h.Complete(Ref{Channel: r.ch, Track: 0, Slot: 102}, Copy{Value: outcome.Of([]byte(h.name)), At: Location{First: 1, File: 2}}, initSegment, r.now))
	}
	limp(r.ch.Start(106))
	r.hosts[0].expectMedia(102, 103)
}
