package api

import (
	"context"
	"sync"

	"lockstep/internal/control/draft"
	"lockstep/internal/plan/config"
)

// AskErased returns the takedowns that a packager has erased from its region's archive, or nil if it does not answer.
type AskErased func(ctx context.Context, packager string) config.Takedowns

// checkErased asks the packagers, if a draft deletes a channel that has takedowns.
func (c *call) checkErased(d *draft.Draft) error {
	ctx, cancel := context.WithTimeout(c.ctx, storesAnswerWithin)
	defer cancel()
	var asking sync.WaitGroup
	var mu sync.Mutex
	erased := map[string]config.Takedowns{}
	for _, p := range d.ErasingPackagers() {
		if c.AskErased == nil {
			break
		}
		asking.Go(func() {
			said := c.AskErased(ctx, p.Name)
			mu.Lock()
			defer mu.Unlock()
			erased[p.Region] = erased[p.Region].With(said...)
		})
	}
	asking.Wait()
	return d.CheckErased(erased)
}
