package follower

import (
	"context"

	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/media/timeline"
)

// Lender makes a node's share out of other nodes', while no member has a quorum. It returns no items if they have nothing to give.
type Lender interface {
	// Borrow is for a node that has no share.
	Borrow(context.Context) Copy
	// Later returns a share of the same generation as own, in which nothing is older.
	Later(ctx context.Context, own Copy) Copy
}

// PositionIn returns how far the share has followed the log, for the channels of one group.
func (c Copy) PositionIn(group string) chain.Position {
	position, lent := c.Lent[group]
	if lent {
		return position
	}
	for _, other := range c.Lent {
		return chain.Position{Generation: other.Generation} // all are of one
	}
	return c.Position
}

// Newest returns the furthest that the share has followed the log, for any group.
func (c Copy) Newest() chain.Position {
	newest := c.Position
	for _, lent := range c.Lent {
		if lent.After(newest) {
			newest = lent
		}
	}
	return newest
}

// followPeers takes the changes that were committed while this node was away, for as long as no member can give them.
// It runs beside the questions to the members, since each silent one holds those up for seconds.
func (f *Follower) followPeers(ctx context.Context, lender Lender) {
	for pause := retryEvery / 4; timeline.Sleep(ctx, pause); pause = min(2*pause, askPeersEvery) {
		if f.Status().Current {
			continue
		}
		own := f.Copy()
		if len(own.Items) > 0 {
			later := lender.Later(ctx, own)
			f.take(own.Position, later.record())
		}
	}
}
