package controlnode

import (
	"context"

	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
)

// ReachUnder is a member's Reach while the node still follows an earlier plan.
func (n *Node) ReachUnder(ctx context.Context, earlier *config.Cluster, store state.Member) error {
	return (&member{node: &Node{peers: newPeers(earlier, n.creds)}, state: n.member.state}).Reach(ctx, store)
}
