package packagernode

import (
	"net/http"
	"sync"

	"lockstep/internal/cluster/config"
	"lockstep/internal/cluster/pki"
	"lockstep/internal/packager/segments"
)

// holders is the way to the segments of each store and home that has been needed. It is safe for concurrent use.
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
		} else if home := cluster.Packager(name); home != nil {
			found = append(found, s.at(name, home.Address, true))
		}
	}
	return found
}

// at keeps a node's connections for as long as it has its name. A home may have a whole region for
// guests, so each of them gets two connections to it and not one for each read.
func (s *holders) at(name, address string, isHome bool) segments.Holder {
	h, ok := s.known[name]
	if !ok || h.IsHome != isHome {
		if h = (segments.Holder{Name: name, IsHome: isHome}); isHome {
			h.Live, h.Low = s.creds.Multiplexed(name), s.creds.Multiplexed(name)
		} else {
			h.Live = s.creds.Client(name)
			h.Low = &http.Client{Transport: h.Live.Transport.(*http.Transport).Clone()}
		}
		s.known[name] = h
	}
	h.URL = "https://" + address
	return h
}
