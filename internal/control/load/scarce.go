package load

import (
	"slices"
	"time"
)

// Scarce reports whether the node of any of some bookings, which are reserved already, has over a third of its room taken.
// While none has, all three members can book at once, each unaware of the others.
func (t *Tracker) Scarce(now time.Time, bookings []Booking) (scarce bool) {
	t.Look(now, func(r *Room) {
		scarce = slices.ContainsFunc(bookings, func(b Booking) bool {
			taken := r.Expected(b.Node, b.Period)
			return r.Admits(b.Node, b.Period, taken.Plus(taken)) != nil
		})
	})
	return scarce
}
