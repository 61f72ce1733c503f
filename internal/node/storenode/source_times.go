package storenode

import (
	"net/http"

	"lockstep/internal/control/api"
	"lockstep/internal/media/timeline"
	"lockstep/internal/store"
	"lockstep/internal/transport/mtls"
)

// serveSourceTimes answers the control log's leader.
func (n *node) serveSourceTimes(w http.ResponseWriter, _ *http.Request) {
	var times api.SourceTimes
	n.voter.current().read(func(core *store.Store, now timeline.Instant) {
		times = core.SourceTimes(now)
	})
	mtls.Reply(w, times)
}
