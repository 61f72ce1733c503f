package storenode

import (
	"net/http"

	"lockstep/internal/media/timeline"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/store"
	"lockstep/internal/transport/mtls"
)

// serveSourceTimes answers the control log's leader.
func (n *node) serveSourceTimes(w http.ResponseWriter, _ *http.Request) {
	var times controlnode.SourceTimes
	n.voter.current().read(func(core *store.Store, now timeline.Instant) {
		times = controlnode.SourceTimes{Host: now.Wall, Ahead: core.SourceTimes(now)}
	})
	mtls.Reply(w, times)
}
