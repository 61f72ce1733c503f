package api

import (
	"context"
	"errors"
	"slices"
	"sync"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/state"
	"lockstep/internal/protocol/voterset"
)

// Heard has the records that all their stores have taken before any earlier booking went on air.
type Heard map[*state.Channel]bool

// NoteAired takes channels back to the bookings that their stores have aired, and returns their names. The log's leader should
// call it every EarlyEndsEvery, with what it returned last.
func (s *Server) NoteAired(ctx context.Context, before Heard) (aired []string, heard Heard, err error) {
	plan, heard := draft.New(s.state, Cluster, s.now()), Heard{}
	asked, channels := map[*state.Channel][]string{}, map[string][]string{}
	for _, record := range s.state.Rebooked() {
		if heard[record] = before[record]; heard[record] {
			continue
		}
		asked[record] = plan.MayHaveAired(record)
		for _, store := range asked[record] {
			channels[store] = append(channels[store], record.Name)
		}
	}
	answers := s.askEach(ctx, channels)
	for record, stores := range asked {
		heard[record] = len(stores) > 0
		if slices.ContainsFunc(stores, func(store string) bool { return plan.IsPresent(record.Name, answers[store][record.Name].Aired) }) {
			continue
		}
		for _, store := range stores {
			says := answers[store][record.Name]
			change := draft.New(s.state, Cluster, s.now()).BackToAired(record.Name, store, says.Aired)
			heard[record] = heard[record] && change == nil && says.Edition >= s.state.Topology().EditionAt(record.KeysRevision)
			if change == nil {
				continue
			}
			result, failure := s.log.Propose(ctx, raftlog.Proposal{Data: change.Encode()})
			if err = errors.Join(err, failure); state.Outcome(result.Data) == state.Done {
				aired = append(aired, record.Name)
			}
			break
		}
	}
	return aired, heard, err
}

// askEach asks stores about their channels, all at the same time.
func (s *Server) askEach(ctx context.Context, channels map[string][]string) map[string]map[string]voterset.Ending {
	ctx, cancel := context.WithTimeout(ctx, storesAnswerWithin)
	defer cancel()
	var asking sync.WaitGroup
	var mu sync.Mutex
	answers := map[string]map[string]voterset.Ending{}
	for store, names := range channels {
		asking.Go(func() {
			says := s.AskEnds(ctx, store, names)
			mu.Lock()
			defer mu.Unlock()
			answers[store] = says
		})
	}
	asking.Wait()
	return answers
}
