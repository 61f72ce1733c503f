package origin

import (
	"net/http"
	"sync/atomic"
	"time"

	"lockstep/internal/packager/web"
)

var outOfPatience = web.Text(http.StatusServiceUnavailable, "the answer did not come within the time that the request allowed; ask again")

// impatient stands for a cache that has said how long it will wait. It would take a longer silence for
// a failure of the whole packager, and move every channel's viewers away.
type impatient struct {
	viewer   web.Replier
	answered atomic.Bool
	timer    atomic.Pointer[time.Timer]
}

// serveWithin answers as serve does, or with a 503 once the request's patience has run out.
func (o *Origin) serveWithin(r *web.Request, later web.Replier) web.Response {
	i := &impatient{viewer: later}
	response := o.serve(r, i)
	if response.IsLater() && !i.answered.Load() {
		i.timer.Store(time.AfterFunc(r.Patience, func() { i.Reply(outOfPatience) }))
	}
	return response
}

// Reply implements web.Replier. Only the first response counts.
func (i *impatient) Reply(response web.Response) {
	if i.answered.Swap(true) {
		return
	}
	if timer := i.timer.Load(); timer != nil {
		timer.Stop()
	}
	i.viewer.Reply(response)
}
