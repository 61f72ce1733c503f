package origin_test

import (
	"testing"
	"time"

	"lockstep/internal/packager/web"
)

func TestACacheThatSaysHowLongItWaitsIsAnsweredInTime(t *testing.T) {
	simulate(t, func(r *rig) {
		within := func(q *web.Request) { q.Patience = 3 * time.Second }
		r.lowWatermark, r.stuck = r.edge-100, make(chan struct{})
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

// Such a cache goes on to another region, and half a second would be a whole part for its viewers.
func TestARegionThatHasProvedCutOffRefusesSuchACacheAtOnce(t *testing.T) {
	simulate(t, func(r *rig) {
		within := func(q *web.Request) { q.Patience = 8 * time.Second }
		r.publish(0, 0)
		r.pass(ms)
		first := r.send(playlist, within)
		r.pass(3900 * ms)
		first.held()
		r.pass(200 * ms)
		first.is(503)

		asks, other := r.asks.Load(), r.send(playlist)
		r.get(playlist, within).is(503)
		r.get(r.segmentPath(r.edge+1), within).is(503)
		other.held()
		equal(t, "each request has the stores asked", r.asks.Load()-asks >= 3, true)
		r.publish(1, time.Second)
		r.get(playlist, within).is(200)
	})
}

func TestAReloadThatWaitedInVainPastTheLeaseIsNotHeldAsLongAgain(t *testing.T) {
	simulate(t, func(r *rig) {
		r.publish(0, time.Second)
		first := r.send(reload(r.edge + 1))
		r.pass(6100 * ms)
		first.is(503)
		again := r.send(reload(r.edge + 1)).held()
		r.pass(600 * ms)
		again.is(503)
	})
}
