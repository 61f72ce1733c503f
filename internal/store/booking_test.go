package store

import (
	"testing"
	"time"

	"lockstep/internal/plan/config"
)

func TestASlotAfterTheEndIsBookedByAnExtension(t *testing.T) {
	r := afterOneSlot(t)
	for _, end := range []int64{110, 120} {
		r.replan(func(c *config.Cluster) { c.Edition++; r.ch.End = end })
		booked, endsIn := r.hosts[0].Booking(Ref{Channel: r.ch, Slot: 115})
		if want := r.ch.Start(116).Sub(r.now.Wall); booked != (end > 115) || (endsIn-want).Abs() > time.Second {
			t.Errorf("with the end at %d, slot 115 ends in %s, and is booked: %t", end, endsIn, booked)
		}
	}
	other := *r.ch
	other.First++
	if booked, _ := r.hosts[0].Booking(Ref{Channel: &other, Slot: 115}); booked {
		t.Error("another booking's track is taken for this one's")
	}
}
