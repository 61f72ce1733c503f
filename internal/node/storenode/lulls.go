package storenode

import (
	"context"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store/policy"
)

// keepUsingLulls calls Options.InLull until ctx ends.
func (n *node) keepUsingLulls(ctx context.Context) {
	if n.inLull == nil {
		return
	}
	timeline.Every(ctx, policy.Chores, func() {
		if n.lineup.Load().inLull(time.Now()) {
			n.inLull()
		}
	})
}
