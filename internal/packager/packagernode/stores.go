package packagernode

import (
	"net/http"
	"sync"

	"lockstep/internal/config"
	"lockstep/internal/packager/segments"
	"lockstep/internal/pki"
)

// stores is the way to each store's copies. It is safe for concurrent use.
type stores struct {
	creds *pki.Credentials

	mu      sync.Mutex
	holders map[string]segments.Holder
}

// reconfigure keeps the connections to the stores that stay.
func (s *stores) reconfigure(cluster *config.Cluster) {
	s.mu.Lock()
	defer s.mu.Unlock()
	next := map[string]segments.Holder{}
	for _, store := range cluster.Stores() {
		h, known := s.holders[store.Name]
		if !known {
			live := s.creds.Client(store.Name)
			low := &http.Client{Transport: live.Transport.(*http.Transport).Clone()}
			h = segments.Holder{Name: store.Name, Live: live, Low: low}
		}
		h.URL = "https://" + store.Address
		next[store.Name] = h
	}
	s.holders = next
}

// named returns the configured stores among names, in that order.
func (s *stores) named(names []string) []segments.Holder {
	s.mu.Lock()
	defer s.mu.Unlock()
	holders := make([]segments.Holder, 0, len(names))
	for _, name := range names {
		if h, ok := s.holders[name]; ok {
			holders = append(holders, h)
		}
	}
	return holders
}
