package controlnode

import (
	"net/http"

	"lockstep/internal/control/raftlog"
	"lockstep/internal/outcome"
	"lockstep/internal/transport/pki"
)

// writes reports whether the log's version gate lets a version through.
func (m *member) writes(v outcome.Version) bool {
	topology := m.state.Topology()
	return topology != nil && topology.Gate().Writes(v)
}

// unlessOutdated keeps the plan and the log from a store or packager that the gate has shut out. An order to begin the log has its own refusal.
func (n *Node) unlessOutdated(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		p, role := n.plan.Load(), pki.Peer(r).Role
		takesPart := (role == pki.Store || role == pki.Packager) && r.URL.Path != BootstrapPath
		if takesPart && p != nil && p.topology != nil && raftlog.Reads(r) < p.topology.Gate().Version() {
			http.Error(w, "this cluster has been upgraded, and an earlier release can no longer take part; upgrade this node", http.StatusUpgradeRequired)
			return
		}
		handler.ServeHTTP(w, r)
	})
}
