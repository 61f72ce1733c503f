package controlnode

import (
	"context"
	"encoding/json"
	"net/http"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/store"
)

// askStore is the API's AskStore.
func (n *Node) askStore(ctx context.Context, name string) map[string]draft.StoreSays {
	var status store.Status
	body, err := raftlog.Call(ctx, n.client, http.MethodGet, name, "/status", nil)
	if err == nil {
		err = json.Unmarshal(body, &status)
	}
	if err != nil {
		n.Log.Warn("a store has no say in a change to the plan", "store", name, "cause", err)
		return nil
	}
	says := map[string]draft.StoreSays{}
	for _, ch := range status.Channels {
		says[ch.Name] = draft.StoreSays{Outgoing: ch.Outgoing, Top: ch.Top, Ended: ch.Ended}
	}
	for channel, count := range status.LateCopies { // it may no longer vote on these
		word := says[channel]
		word.LateCopies = count
		says[channel] = word
	}
	return says
}
