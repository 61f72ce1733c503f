package monitor

import (
	"net/http"
	"sync/atomic"
)

// Probes answers an orchestrator over plain HTTP. Anyone may ask, so an answer is only a status.
// The zero Probes is of a node that is still starting.
type Probes struct{ isReady atomic.Pointer[func() bool] }

// Follow says that the node has started, and how to tell whether it is doing its job. Nil Probes ignore it.
func (p *Probes) Follow(isReady func() bool) {
	if p != nil {
		p.isReady.Store(&isReady)
	}
}

// Handler serves /livez and /readyz. Both ask the node, so one that is stuck answers neither. Only that fails /livez,
// since a restart would mend nothing else.
func (p *Probes) Handler() http.Handler {
	ready := func() bool {
		isReady := p.isReady.Load()
		return isReady != nil && (*isReady)()
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /livez", func(http.ResponseWriter, *http.Request) { ready() })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if !ready() {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	return mux
}
