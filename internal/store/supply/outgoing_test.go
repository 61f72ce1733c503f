package supply

import (
	"testing"

	"lockstep/internal/outcome"
	"lockstep/internal/store/policy"
)

// Media that ends a pause may be the first of a late store's backlog, which comes in any order.
func TestMediaAfterAPauseShowsAnotherEncoderAtWorkOnlyAfterAWhile(t *testing.T) {
	for _, paused := range []bool{false, true} {
		r, _, track := newChannel(t)
		r.RunTo(first + 1)
		r.Run(r.Deadline())
		track.Enter(first+1, first+2, outcome.Choice{Value: outcome.Of([]byte("media")), Marks: outcome.Paused.If(paused)}, false)
		atOnce := track.blocksLive(track.RangeOf(first))
		r.Run(policy.RejoinSpread)
		later := track.blocksLive(track.RangeOf(first))
		if atOnce == paused || !later {
			t.Errorf("after a pause: %t; the slot before is given up at once: %t, and later: %t", paused, atOnce, later)
		}
	}
}
