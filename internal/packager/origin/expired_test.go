package origin_test

import (
	"math"
	"testing"

	"lockstep/internal/packager"
)

func TestAHeldRangePlaysThoughTheChannelsLastWindowHasExpired(t *testing.T) {
	simulate(t, func(r *rig) {
		r.origin.Publish(packager.View{Channel: r.ch.EndingAt(r.edge), Edge: r.ch.First - 1, Expired: true, FreshUntil: math.MaxInt64})
		r.get(playlist + "?start=" + r.timeOf(r.edge-30) + "&end=" + r.timeOf(r.edge-20)).is(200)
		r.get(playlist).is(404)
	})
}
