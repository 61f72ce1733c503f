package storenode

import (
	"net/http"
	"strings"
	"sync"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store/policy"
)

// health is the last finding of the store's problems. A finding looks at every channel while votes wait,
// so it serves all probes for a while: their number is up to the operator's monitors.
type health struct {
	mu       sync.Mutex
	problems []string
	until    time.Duration // by timeline.Mono
}

// findingLasts is how many times as long as it took a finding stands, so that probes get a hundredth of a large store's time.
const findingLasts = 100

// check returns the last finding if that still stands, or else a new one.
func (h *health) check(find func() []string) []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	if began := timeline.Mono(); began >= h.until {
		h.problems = find()
		ended := timeline.Mono()
		h.until = ended + min(max(findingLasts*(ended-began), policy.Chores), policy.IdleChores)
	}
	return h.problems
}

func (n *node) problems() []string {
	return n.health.check(func() []string { return n.status().Problems })
}

func (n *node) serveHealth(w http.ResponseWriter, r *http.Request) {
	problems := n.problems()
	if len(problems) > 0 {
		reply(w, r, http.StatusServiceUnavailable, strings.Join(problems, "\n"))
		return
	}
	reply(w, r, http.StatusOK, "ok")
}
