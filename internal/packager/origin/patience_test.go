package origin_test

import (
	"testing"
	"time"

	"lockstep/internal/packager/web"
)

func TestACacheThatSaysHowLongItWaitsIsAnsweredInTime(t *testing.T) {
	simulate(t, func(r *rig) {
		within := func(q *web.Request) { q.Patience = 3 * time.Second }
		r.floor, r.stuck = r.edge-100, make(chan struct{})
		r.publish(0, time.Hour)
		r.get(playlist, within).is(200)
		soon, late, hung := r.send(reload(r.edge+1), within), r.send(reload(r.edge+2), within), r.send(r.segmentPath(r.edge-1000), within)
		r.pass(2 * time.Second)
		r.publish(1, time.Hour)
		soon.endsAt(r.edge)
		late.held()
		r.pass(time.Second)
		late.is(503)
		hung.is(503)
		r.publish(1, time.Hour) // nobody is answered twice
		close(r.stuck)
		r.pass(10 * time.Second)
	})
}
