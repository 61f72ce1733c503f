package status

import (
	"context"
	"fmt"
	"time"

	"lockstep/internal/plan/config"
)

const askStoppableEvery = 500 * time.Millisecond

// AwaitStoppable returns nil as soon as a site can be stopped, or after wait why it cannot. Matches are booked and mended
// meanwhile, so each later try goes by what replan returns.
func (c Client) AwaitStoppable(ctx context.Context, name string, wait time.Duration, replan func() *config.Cluster) error {
	for deadline := time.Now().Add(wait); ; c.Cluster = replan() {
		site, known := c.Cluster.SiteNamed(name)
		if !known {
			return fmt.Errorf("the cluster file has no site %q", name)
		}
		needed := c.Report(ctx).Sites[site].Needed
		if needed == "" {
			return nil
		}
		if ctx.Err() != nil || !time.Now().Before(deadline) {
			return fmt.Errorf("%s cannot be stopped now: without it, %s", name, needed)
		}
		time.Sleep(askStoppableEvery)
	}
}
