package controlnode

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httputil"

	"lockstep/internal/control/api"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

const (
	// forwardedPrefix comes before the path of a call that a member passes on, and userHeader says whose that is.
	// A store is believed in this, since it could as well put any change in the log itself.
	forwardedPrefix = Prefix + "forwarded"
	userHeader      = "Lockstep-User"
)

// Forward implements api.Relief.
func (m *member) Forward(w http.ResponseWriter, r *http.Request, user pki.Identity, store string) {
	who, _ := json.Marshal(user) // it has only strings
	proxy := httputil.ReverseProxy{
		Transport: m.node.client.Transport,
		Rewrite: func(p *httputil.ProxyRequest) {
			to := p.Out.URL
			to.Scheme, to.Host, to.Path, to.RawPath = "http", store, forwardedPrefix+to.Path, forwardedPrefix+to.EscapedPath()
			p.Out.Header.Set(userHeader, string(who))
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			w.Header().Set("Content-Type", "application/json")
			w.Header().Set("Retry-After", "1")
			w.WriteHeader(http.StatusServiceUnavailable)
			mtls.Reply(w, api.Failure{Error: fmt.Sprintf("%s has a slow disk, and %s did not answer in its place: %v; the call is safe to repeat", m.Store, store, err)})
		},
	}
	proxy.ServeHTTP(w, r)
}

func (m *member) serveForwarded(w http.ResponseWriter, r *http.Request) {
	var user pki.Identity
	if err := json.Unmarshal([]byte(r.Header.Get(userHeader)), &user); err != nil {
		http.Error(w, userHeader+": "+err.Error(), http.StatusBadRequest)
		return
	}
	serve := func(w http.ResponseWriter, r *http.Request) { m.api.ServeFor(w, r, user) }
	http.StripPrefix(forwardedPrefix, http.HandlerFunc(serve)).ServeHTTP(w, r)
}

// prompt is a member as those who follow the plan see it. One that has a stand-in is seconds behind, so they go to another.
type prompt struct{ *raftlog.Member }

func (p prompt) Current() bool { return p.Member.Current() && p.StandIn() == "" }
