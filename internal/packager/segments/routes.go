package segments

import (
	"net/http"
	"slices"
	"time"

	"lockstep/internal/outcome"
)

// Holder is a store or an owner that may have a segment. Its two clients must not share connections, so
// that no live read queues behind a low-priority one.
type Holder struct {
	Name      string
	URL       string // scheme and address
	Live, Low *http.Client
	IsOwner   bool
	Site      outcome.Site // of a store
	Unheard   bool         // it is a store that is out of reach

	Behind time.Duration // how long live work has lately waited for the store

	Overloaded bool // the stores that voted for the segment are all short of time; see overload.go
}

// route is a way to one store's copy. A region may list a slot while it reaches only a site that
// lacks the bytes, so a store can be asked to relay a peer's.
type route struct {
	via  Holder
	from string // via's own name, unless it is to relay
}

func (r route) relayed() bool { return r.from != r.via.Name }

func (r route) url(path string) string {
	if r.relayed() {
		return r.via.URL + "/relay/" + r.from + path
	}
	return r.via.URL + path
}

// suspicion keeps the priorities apart: a store that sheds rewinds still serves live reads.
type suspicion struct {
	via, from string
	low       bool
}

func (r route) suspicion(low bool) suspicion { return suspicion{r.via.Name, r.from, low} }

// best returns the position of the first route that is not a suspect, or else 0.
func (s *Cache) best(routes []route, low bool) int {
	return max(0, slices.IndexFunc(routes, func(r route) bool {
		return !s.suspects.Has(r.suspicion(false)) && !s.suspects.Has(r.suspicion(low))
	}))
}
