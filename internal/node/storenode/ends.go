package storenode

import (
	"encoding/json"
	"io"
	"net/http"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/protocol/voterset"
	"lockstep/internal/store"
	"lockstep/internal/transport/mtls"
)

// serveEnds answers the control API's AskEnds.
func (n *node) serveEnds(w http.ResponseWriter, r *http.Request) {
	var channels []string
	err := json.NewDecoder(io.LimitReader(r.Body, config.MaxFileBytes)).Decode(&channels)
	if err != nil {
		fail(w, r, refuse(http.StatusBadRequest, "expected channels' names: %v", err))
		return
	}
	endings := map[string]voterset.Ending{}
	n.voter.current().read(func(core *store.Store, _ timeline.Instant) { endings = core.Endings(channels) })
	if n.control != nil && !n.control.HasSavedPlan() { // a restart would bring the old ends back
		for name, ending := range endings {
			endings[name] = voterset.Ending{Decided: ending.Decided}
		}
	}
	mtls.Reply(w, endings)
}

// serveAccounts answers the control API's AskAccounts. It takes the core's lock for one channel at a time.
func (n *node) serveAccounts(w http.ResponseWriter, r *http.Request) {
	var firstSlots map[string]timeline.Slot
	err := json.NewDecoder(io.LimitReader(r.Body, config.MaxFileBytes)).Decode(&firstSlots)
	if err != nil {
		fail(w, r, refuse(http.StatusBadRequest, "expected a slot for each channel: %v", err))
		return
	}
	accounts := map[string]presentation.Account{}
	for name, from := range firstSlots {
		n.voter.current().read(func(core *store.Store, _ timeline.Instant) { accounts[name] = core.Account(name, from) })
	}
	mtls.Reply(w, accounts)
}
