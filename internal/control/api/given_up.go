package api

import (
	"context"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/protocol/voterset"
)

// DropGivenUpBookings shortens the records of channels that have been rebooked many times. The log's leader should call it every EarlyEndsEvery.
func (s *Server) DropGivenUpBookings(ctx context.Context) error {
	plan, channels := draft.New(s.state, Cluster, s.now()), map[string][]string{}
	var names []string
	for _, record := range s.state.Rebooked() {
		stores := plan.MayKeepOldBookings(record)
		for _, store := range stores {
			channels[store] = append(channels[store], record.Name)
		}
		if len(stores) > 0 {
			names = append(names, record.Name)
		}
	}
	answers := s.askEach(ctx, channels)
	for _, name := range names {
		change := draft.New(s.state, Cluster, s.now()).DropGivenUp(name, func(store string) voterset.Ending { return answers[store][name] })
		if change == nil {
			continue
		}
		_, err := s.log.Propose(ctx, raftlog.Proposal{Data: change.Encode()}) // the next round makes up for a stale one
		if err != nil {
			return err
		}
	}
	return nil
}
