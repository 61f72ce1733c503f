package api

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/presentation"
)

// AskAccounts returns a store's word on what some channels have aired, each from a slot on, or nil if it does not answer.
type AskAccounts func(ctx context.Context, store string, firstSlots map[string]timeline.Slot) map[string]presentation.Account

// accountsBatch bounds the channels of one entry, so that a change to one of them makes few others wait for the next round.
const accountsBatch = 100

// NoteAccounts records where blackouts and breaks have not aired as asked. The log's leader should call it every EarlyEndsEvery,
// with the same map.
func (s *Server) NoteAccounts(ctx context.Context, compared draft.Compared) error {
	plan := draft.New(s.state, Cluster, s.now())
	firstSlots := plan.Unaccounted(compared)
	questions := map[string]map[string]timeline.Slot{} // by store
	for name, first := range firstSlots {
		for _, store := range plan.StoresOf(name) {
			if questions[store] == nil {
				questions[store] = map[string]timeline.Slot{}
			}
			questions[store][name] = first
		}
	}
	delete(questions, "")
	accounts := s.askAccounts(ctx, questions)
	var problems []error
	for names := range slices.Chunk(slices.Sorted(maps.Keys(accounts)), accountsBatch) {
		d := draft.New(s.state, Cluster, s.now())
		var done []draft.ComparedBreak
		for _, name := range names {
			if asked, _ := plan.Channel(name); asked == s.state.Channel(name) { // or else the question may have left out slots that now matter
				done = append(done, d.NoteAccounts(name, accounts[name])...)
			}
		}
		switch err := s.commitOwn(ctx, d); {
		case err == nil:
			for _, b := range done {
				compared[b] = true
			}
		case !errors.Is(err, errStale):
			problems = append(problems, err)
		}
	}
	return errors.Join(problems...)
}

// askAccounts asks all the stores at the same time, and returns their answers by channel.
func (s *Server) askAccounts(ctx context.Context, questions map[string]map[string]timeline.Slot) map[string]presentation.Accounts {
	ctx, cancel := context.WithTimeout(ctx, storesAnswerWithin)
	defer cancel()
	var asking sync.WaitGroup
	var mu sync.Mutex
	all := map[string]presentation.Accounts{}
	for store, firstSlots := range questions {
		asking.Go(func() {
			accounts := s.AskAccounts(ctx, store, firstSlots)
			mu.Lock()
			defer mu.Unlock()
			for name, account := range accounts {
				all[name] = append(all[name], account)
			}
		})
	}
	asking.Wait()
	return all
}

// Ended has the channels whose stores are known to have ended them where the plan does, with that end.
type Ended map[string]time.Time

// NoteLateEnds gives the plan the true ends of the channels whose stores have run on past the planned one. The log's leader
// should call it every EarlyEndsEvery, with what it returned last.
func (s *Server) NoteLateEnds(ctx context.Context, before Ended) (Ended, error) {
	d, ended := draft.New(s.state, Cluster, s.now()), Ended{}
	channels := map[string][]string{} // by store
	ends := draft.PastEnd(s.state, s.now())
	for name, end := range ends {
		if before[name].Equal(end) {
			ended[name] = end
			continue
		}
		for _, store := range d.StoresOf(name) {
			channels[store] = append(channels[store], name)
		}
	}
	delete(channels, "")
	for _, answers := range s.askEach(ctx, channels) {
		for name, says := range answers {
			if says.Decided != 0 && !d.NoteLaterEnd(name, says.Decided) {
				ended[name] = ends[name]
			}
		}
	}
	err := s.commitOwn(ctx, d)
	if errors.Is(err, errStale) {
		err = nil
	}
	return ended, err
}
