package controlnode

import (
	"net/http"
	"slices"

	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/raftlog/membership"
	"lockstep/internal/transport/pki"
)

// Handler is raftlog.Member's, but refuses a store that has left the plan once it has handed the log over. That one may still
// exchange reports, which tell it to give up its folder.
func (m *member) Handler() http.Handler {
	handler := m.Member.Handler()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		peer := pki.Peer(r)
		if err := pki.CheckPlanned(m.node.known(), peer); err != nil && r.URL.Path != raftlog.ExchangePath && m.goesOnWithout(peer.Name) {
			http.Error(w, err.Error(), http.StatusForbidden)
			return
		}
		handler.ServeHTTP(w, r)
	})
}

func (m *member) goesOnWithout(store string) bool {
	status := m.Status()
	return m.Current() && status.Votes() && !slices.ContainsFunc(status.Servers, func(s membership.Server) bool { return s.ID.Store() == store })
}
