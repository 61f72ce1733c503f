package controlnode

import (
	"net/http"
	"slices"

	"lockstep/internal/control/raftlog"
	"lockstep/internal/outcome"
	"lockstep/internal/transport/pki"
)

// writes reports whether the log's version gate lets a version through.
func (m *member) writes(v outcome.Version) bool {
	topology := m.state.Topology()
	return topology != nil && topology.Gate().Writes(v)
}

// unlessOutdated keeps the plan and the log from a node whose release is too old. An order to begin the log has its own refusal.
func (n *Node) unlessOutdated(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		p, role := n.plan.Load(), pki.Peer(r).Role
		switch reads := raftlog.Reads(r); {
		case p == nil || p.topology == nil || r.URL.Path == BootstrapPath || !slices.Contains(anyNode, role):
			handler.ServeHTTP(w, r)
		case reads < outcome.OldestPeer:
			http.Error(w, outcome.ErrOlderPeer.Error()+"; upgrade this node", http.StatusUpgradeRequired)
		case reads < p.topology.Gate().Version() && (role == pki.Store || role == pki.Packager):
			http.Error(w, "this cluster has been upgraded, and an earlier release can no longer take part; upgrade this node", http.StatusUpgradeRequired)
		default:
			handler.ServeHTTP(w, r)
		}
	})
}
