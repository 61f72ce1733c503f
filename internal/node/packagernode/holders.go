package packagernode

import (
	"net/http"
	"sync"

	"lockstep/internal/base/inline"
	"lockstep/internal/packager/segments"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/internal/transport/stripe"
)

// holders is the way to the segments of each store and owner that has been needed. It is safe for concurrent use.
type holders struct {
	creds  *pki.Credentials
	config *config.Live

	mu    sync.Mutex
	known map[string]segments.Holder
}

// named returns the configured stores and packagers among names, in that order.
func (s *holders) named(names []string) []segments.Holder {
	cluster, found := s.config.Current(), make([]segments.Holder, 0, len(names))
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range names {
		if store := cluster.Store(name); store != nil {
			h := s.at(name, store.Address, false)
			h.Site = store.Site
			found = append(found, h)
		} else if owner := cluster.Packager(name); owner != nil {
			found = append(found, s.at(name, owner.Address, true))
		}
	}
	return found
}

// at keeps a node's connections for as long as it has its name. An owner may have a whole region for
// proxies, so each of them gets two connections to it and not one for each read.
func (s *holders) at(name, address string, isOwner bool) segments.Holder {
	h, ok := s.known[name]
	if !ok || h.IsOwner != isOwner {
		if h = (segments.Holder{Name: name, IsOwner: isOwner}); isOwner {
			h.Live, h.Low = s.creds.Multiplexed(name), s.creds.Multiplexed(name)
		} else {
			live := s.creds.Client(name).Transport.(*http.Transport)
			h.Live = &http.Client{Transport: stripe.Transport{RoundTripper: live}}
			h.Low = &http.Client{Transport: stripe.Transport{RoundTripper: inline.Like(live)}}
		}
		s.known[name] = h
	}
	h.URL = "https://" + address
	return h
}
