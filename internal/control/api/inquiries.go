package api

import (
	"context"
	"golang.org/x/sync/errgroup"
	"sync"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/media/timeline"
)

// storesAnswerWithin is how long the stores have to object to a change.
const storesAnswerWithin = 1500 * time.Millisecond

// AskStore returns a store's word on each of its channels, or nil if it does not answer.
type AskStore func(ctx context.Context, store string) map[string]draft.StoreSays

// inquire returns the first objection of the stores that a draft depends on.
func (c *call) inquire(d *draft.Draft) error {
	if c.AskStore == nil || len(d.Inquiries()) == 0 {
		return nil
	}
	byStore := map[string][]draft.Inquiry{}
	for _, inquiry := range d.Inquiries() {
		byStore[inquiry.Store] = append(byStore[inquiry.Store], inquiry)
	}
	ctx, cancel := context.WithTimeout(c.ctx, storesAnswerWithin)
	defer cancel()
	var asking errgroup.Group
	var mu sync.Mutex
	var top timeline.Slot
	for store, inquiries := range byStore {
		asking.Go(func() error {
			says := c.AskStore(ctx, store)
			mu.Lock()
			defer mu.Unlock()
			for _, inquiry := range inquiries {
				top = max(top, says[inquiry.Channel.Name].Top)
				err := inquiry.Check(says[inquiry.Channel.Name])
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := asking.Wait()
	if err != nil {
		return err
	}
	return d.CheckPublished(top)
}
