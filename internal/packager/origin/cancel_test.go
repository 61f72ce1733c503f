package origin_test

import (
	"fmt"
	"testing"

	"lockstep/internal/packager/web"
)

type cancelledCall struct{ *call }

func (cancelledCall) IsCancelled() bool { return true }

func TestACancelledReloadIsNotHeldForItsSlot(t *testing.T) {
	simulate(t, func(r *rig) {
		r.publish(0, lease)
		gone := &call{rig: r, target: playlist}
		r.origin.Serve(&web.Request{Path: []byte(playlist), Query: fmt.Append(nil, "_HLS_msn=", r.edge+2), Arrived: r.now().Mono}, cancelledCall{gone})
		waiting := r.send(reload(r.edge + 2))
		r.publish(1, lease)
		gone.is(web.Cancelled.Status)
		waiting.held()
	})
}
