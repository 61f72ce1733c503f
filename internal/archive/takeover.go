package archive

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"lockstep/internal/config"
	"lockstep/internal/timeline"
)

const (
	alivePath = "/archive/v1/alive"

	// stuckSpans is how long a channel must stand still before it is taken from a packager that answers.
	stuckSpans = 5
)

// mayTakeOver reports whether this packager should write a span that those before it have left.
// If one of them is alive, the likeliest cause is that the archive is slow for everybody, and a
// second writer would slow it further. So it takes a long standstill, and own writes that go well.
func (r *recorder) mayTakeOver(ctx context.Context, ch *config.Channel, place placing) bool {
	a := r.archive
	if !slices.ContainsFunc(place.before, func(p config.Packager) bool { return a.isAlive(ctx, p) }) {
		return true
	}
	span := ch.Segment.Times(a.span)
	stuck := timeline.Mono()-max(r.headAt, r.readySince) >= place.wait+stuckSpans*span
	return (stuck || r.leading) && !a.struggling(span)
}

// struggling reports whether a turn on this packager's own channels has lately failed or been slow.
func (a *Archive) struggling(span time.Duration) bool {
	now := timeline.Mono()
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.troubledAt != 0 && now-a.troubledAt < stuckSpans*span {
		return true
	}
	for _, r := range a.channels {
		if began := time.Duration(r.turnBegan.Load()); r.status.Owner && began != 0 && now-began > span {
			return true
		}
	}
	return false
}

// colleague is what was last heard of another packager of this region.
type colleague struct {
	mu    sync.Mutex // held while it is asked, so that all channels share one question
	alive bool
	until time.Duration
}

func (a *Archive) isAlive(ctx context.Context, p config.Packager) bool {
	known, _ := a.colleagues.LoadOrStore(p.Name, new(colleague))
	c := known.(*colleague)
	c.mu.Lock()
	defer c.mu.Unlock()
	if timeline.Mono() >= c.until {
		_, err := download(ctx, a.creds.Client(p.Name), "https://"+p.Address+alivePath, 1)
		c.alive, c.until = err == nil, timeline.Mono()+minTakeover
	}
	return c.alive
}

func answerAlive(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) }
