package mend

import (
	"testing"
	"time"

	"lockstep/internal/control/load"
	"lockstep/internal/plan/config"
)

func TestAMatchIsMendedUntilItsEndByItsOwnTime(t *testing.T) {
	for _, ahead := range []time.Duration{0, -40 * time.Second, 40 * time.Second} {
		for left, want := range map[time.Duration]string{time.Hour: "a1:1 a1-enc:1", 30 * time.Second: "a1:1 a1-enc:1", 4 * time.Second: ""} {
			t.Run(ahead.String()+" "+left.String(), func(t *testing.T) {
				r := newRig(t, 2, 1)
				ch := r.plan.Channels[0]
				ch.Ahead, ch.End = ahead, ch.SlotFrom(r.now.Add(ahead+left))
				r.down["a0"], r.down["a0-enc"] = true, true
				r.book()
				r.run(2 * FailedAfter)
				r.expect(want)
			})
		}
	}
}

// handingOver returns a rig whose channel's source is a minute late, and which left store a0 five seconds ago by the hosts' clocks.
func handingOver(t *testing.T) *rig {
	r := newRig(t, 2, 1)
	ch := r.plan.Channels[0]
	ch.Ahead, ch.First = -time.Minute, ch.SlotAt(r.now.Add(-time.Hour))
	ch.Assigned = r.plan.WithStore(ch, config.Assignment{From: r.now.Add(-5 * time.Second), Store: "a1"})
	r.book()
	return r
}

func TestAStoreCarriesALateSourceUntilThatReachesItsMove(t *testing.T) {
	r := handingOver(t)
	var until int64
	for _, b := range load.Bookings(r.plan, r.plan.Channels[0], r.now) {
		if b.Node == "a0" {
			until = max(until, b.To-r.now.Unix())
		}
	}
	if until < 55 || until > 57 {
		t.Errorf("it is booked for %d s more, and votes for 55", until)
	}
}

func TestAStoreThatDiesBeforeALateSourceReachesItsMoveIsReplaced(t *testing.T) {
	r := handingOver(t)
	r.down["a0"] = true
	r.run(2 * FailedAfter)
	r.expect("a1:1")
}
