package controlnode

// This file brings the stores' word on what has aired to the control log.

import (
	"context"
	"errors"

	"lockstep/internal/base/flight"
	"lockstep/internal/control/api"
	"lockstep/internal/control/draft"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/presentation"
)

// AccountsPath is where a store says what some channels have aired.
const AccountsPath = "/accounts"

// askAccounts is the API's AskAccounts.
func (n *Node) askAccounts(ctx context.Context, store string, firstSlots map[string]timeline.Slot) (accounts map[string]presentation.Account) {
	if raftlog.CallJSON(ctx, n.client, store, AccountsPath, firstSlots, &accounts) != nil {
		return nil
	}
	return accounts
}

// noteWhatAired runs beside the chores, since a silent store holds each round up.
func (m *member) noteWhatAired(ctx context.Context) {
	var reported string
	var ended api.Ended
	compared := draft.Compared{}
	timeline.Every(ctx, api.EarlyEndsEvery, func() {
		if !m.Status().Leads() {
			return
		}
		err := flight.Contain(func() (err error) {
			ended, err = m.api.NoteLateEnds(ctx, ended)
			return errors.Join(err, m.api.NoteAccounts(ctx, compared))
		})
		if err != nil && ctx.Err() == nil && !errors.Is(err, raftlog.ErrNoQuorum) && err.Error() != reported {
			reported = err.Error()
			m.Log.Error("what has aired cannot be recorded yet", "cause", err)
		}
	})
}
