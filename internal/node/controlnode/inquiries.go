package controlnode

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"lockstep/internal/base/flight"
	"lockstep/internal/control/api"
	"lockstep/internal/control/draft"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/voterset"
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
		says[ch.Name] = draft.StoreSays{Outgoing: ch.Outgoing, Top: ch.Top, Ended: ch.Ended, Voting: ch.Voting && !ch.Left, Held: ch.Held, Fed: !ch.Unfed && !status.Tiebreaker, Unstated: status.Holdings == nil}
	}
	for channel, count := range status.LateCopies { // it may no longer vote on these
		word := says[channel]
		word.LateCopies = count
		says[channel] = word
	}
	for channel, statement := range status.Holdings {
		word := says[channel]
		word.Holdings = &statement
		says[channel] = word
	}
	for _, channel := range status.Uploading {
		word := says[channel]
		word.Uploading = true
		says[channel] = word
	}
	return says
}

// askHealth is the API's AskHealth.
func (n *Node) askHealth(ctx context.Context, name string) error {
	_, err := raftlog.Call(ctx, n.client, http.MethodGet, name, "/healthz", nil)
	return err
}

// EndsPath is where a store says where some channels end.
const EndsPath = "/ends"

// askEnds is the API's AskEnds. The API seldom waits for the third site. Its call still runs to the end, since to cancel it
// would close the connection.
func (n *Node) askEnds(ctx context.Context, name string, channels []string) map[string]voterset.Ending {
	answer := make(chan map[string]voterset.Ending, 1)
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shareTimeout)
		defer cancel()
		var endings map[string]voterset.Ending
		_ = raftlog.CallJSON(ctx, n.client, name, EndsPath, channels, &endings) // nil stands for no answer
		answer <- endings
	}()
	select {
	case endings := <-answer:
		return endings
	case <-ctx.Done():
		return nil
	}
}

// noteEarlyEnds runs beside the chores, since a silent store holds each round up.
func (m *member) noteEarlyEnds(ctx context.Context) {
	var reported string
	var heard api.Heard
	timeline.Every(ctx, api.EarlyEndsEvery, func() {
		if !m.Status().Leads() {
			return
		}
		err := flight.Contain(func() (err error) {
			var aired []string
			aired, heard, err = m.api.NoteAired(ctx, heard)
			if len(aired) > 0 {
				m.Log.Error("stores heard too late that a booking had changed, and aired it as it was; the plan has gone back to that", "channels", aired)
			}
			return errors.Join(err, m.api.NoteEarlyEnds(ctx), m.api.DropGivenUpBookings(ctx))
		})
		if err != nil && ctx.Err() == nil && err.Error() != reported {
			reported = err.Error()
			m.Log.Error("stores have missed a change, and the plan does not show that yet", "cause", err)
		}
	})
}

// HasSavedPlan reports whether the node would start again on the plan that it runs on.
func (n *Node) HasSavedPlan() bool { return n.follower.Saved() }
