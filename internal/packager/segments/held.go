package segments

import (
	"net/http"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// HeldPattern is where an operator gets a segment that a packager has in its memory or on its disk.
const HeldPattern = ProxyPattern + "/held"

// HeldPath returns a segment's path under HeldPattern.
func HeldPath(ref Ref, value outcome.Value) string {
	return proxyPath(ref, outcome.Choice{Value: value}) + "/held"
}

// Held answers HeldPattern. It checks no credential, and asks no other node.
func (s *Cache) Held(channel func(name string) *config.Channel) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var body []byte
		if d, ok := parseProxyPath(r, channel(r.PathValue("channel"))); ok {
			body = s.held(d)
		}
		if body == nil {
			http.Error(w, "this packager has no copy of that segment", http.StatusNotFound)
			return
		}
		_, _ = w.Write(body) // a caller that has left needs no answer
	})
}

func (s *Cache) held(d Decided) []byte {
	if segment := s.cached(d.key()); segment != nil {
		return segment.Bytes
	}
	return s.kept([]outcome.Value{d.Choice.Value}, nil)[0]
}
