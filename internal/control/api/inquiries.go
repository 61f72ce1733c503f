package api

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/media/timeline"
)

// storesAnswerWithin is how long the stores have to object to a change.
const storesAnswerWithin = 1500 * time.Millisecond

// AskStore returns a store's word on each of its channels, or nil if it does not answer.
type AskStore func(ctx context.Context, store string) map[string]draft.StoreSays

// askStores asks each of some stores once, all at the same time.
func (s *Server) askStores(ctx context.Context, stores []string) draft.Answers {
	ctx, cancel := context.WithTimeout(ctx, storesAnswerWithin)
	defer cancel()
	var asking sync.WaitGroup
	var mu sync.Mutex
	answers := draft.Answers{}
	slices.Sort(stores)
	for _, store := range slices.Compact(stores) {
		asking.Go(func() {
			says := s.AskStore(ctx, store)
			mu.Lock()
			defer mu.Unlock()
			answers[store] = says
		})
	}
	asking.Wait()
	return answers
}

// inquire returns the first objection of the stores that a draft depends on.
func (c *call) inquire(d *draft.Draft) error {
	if i := slices.IndexFunc(d.Inquiries(), draft.Inquiry.NeedsAnswer); i >= 0 && c.AskStore == nil {
		return d.Inquiries()[i].Check(nil)
	}
	if c.AskStore == nil || len(d.Inquiries())+len(d.RemovedStores()) == 0 {
		return nil
	}
	stores := slices.Clone(d.RemovedStores())
	for _, inquiry := range d.Inquiries() {
		stores = append(append(stores, inquiry.Store), inquiry.Others...)
	}
	answers := c.askStores(c.ctx, stores)
	var top timeline.Slot
	for _, inquiry := range d.Inquiries() {
		top = max(top, answers[inquiry.Store][inquiry.Channel.Name].Top)
		err := inquiry.Check(answers)
		if err != nil {
			return err
		}
	}
	return cmp.Or(d.CheckRemovedStores(answers), d.CheckPublished(top))
}
