package api

import (
	"context"

	"lockstep/internal/control/draft"
	"lockstep/internal/plan/config"
)

// AskErased returns the takedowns that a packager has erased from its region's archive, or nil if it does not answer.
type AskErased func(ctx context.Context, packager string) config.Takedowns

// checkErased asks the packagers, if a draft deletes a channel that has takedowns.
func (c *call) checkErased(d *draft.Draft) error {
	packagers, erased := d.ErasingPackagers(), map[string]config.Takedowns{}
	if c.AskErased != nil {
		for i, said := range askPackagers(c.ctx, packagers, c.AskErased) {
			erased[packagers[i].Region] = erased[packagers[i].Region].With(said...)
		}
	}
	return d.CheckErased(erased)
}
