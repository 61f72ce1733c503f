package segments

import (
	"net/http"
	"slices"
	"sync"
	"time"
)

// suspectFor is how long a route that failed or was overtaken is tried last.
const suspectFor = 5 * time.Second

// Holder is a store that may have a segment. Its two clients must not share connections, so that
// no live read queues behind a low-priority one.
type Holder struct {
	Name      string
	URL       string // scheme and address
	Live, Low *http.Client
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

// suspects remembers which routes have just let a read down, so that one dead or paused store costs
// a hedge every few seconds instead of one for each segment.
type suspects struct {
	mu    sync.Mutex
	until map[suspicion]time.Time
}

// suspicion keeps the priorities apart: a store that sheds rewinds still serves live reads.
type suspicion struct {
	via, from string
	low       bool
}

func (s *suspects) add(r route, low bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.until == nil {
		s.until = map[suspicion]time.Time{}
	}
	s.until[suspicion{r.via.Name, r.from, low}] = time.Now().Add(suspectFor)
}

// best returns the position of the first route that is not a suspect, or else 0.
func (s *suspects) best(routes []route, low bool) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	return max(0, slices.IndexFunc(routes, func(r route) bool {
		return !now.Before(s.until[suspicion{r.via.Name, r.from, false}]) && !now.Before(s.until[suspicion{r.via.Name, r.from, low}])
	}))
}
