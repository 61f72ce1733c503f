package controlnode

import (
	"context"
	"net/http"
	"slices"
	"time"

	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

// confirmWithin is longer than a member waits for a quorum.
const confirmWithin = 5 * time.Second

// unchangedSince asks whether the log has changed a node's plan after a revision.
type unchangedSince struct {
	At       chain.Position `json:"at"` // shows which history the revision is of
	Revision uint64         `json:"revision"`
}

// stillInForce is config.Live's Reconfirm. It is true only if c has every change that was confirmed before the call.
func (n *Node) stillInForce(ctx context.Context, c *config.Cluster) bool {
	share, p := n.follower.Status(), n.plan.Load()
	if !share.Current || p.cluster != c || p.revision == 0 || p.trouble != nil {
		return false
	}
	for _, member := range n.membersToAsk() {
		asking, cancel := context.WithTimeout(ctx, confirmWithin)
		var unchanged bool
		err := raftlog.CallJSON(asking, n.client, member, unchangedPath, unchangedSince{share.Position, p.revision}, &unchanged)
		cancel()
		if err == nil {
			return unchanged
		}
	}
	return false
}

func (m *member) serveUnchanged(w http.ResponseWriter, r *http.Request) {
	var asked unchangedSince
	if !raftlog.Decode(w, r, maxProgress, &asked) {
		return
	}
	err := m.Barrier(r.Context())
	unchanged := false
	m.View(func(h *chain.History) {
		unchanged = h.Relate(asked.At) == chain.Behind && !slices.ContainsFunc(m.state.Changes(pki.Peer(r).Name, asked.Revision).Items, changesCluster)
	})
	reply(w, unchanged, err)
}
