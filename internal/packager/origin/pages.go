package origin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"lockstep/internal/flight"
	"lockstep/internal/packager/web"
)

// stalledSegments is how long an edge may stand still: the most that promise 5 lets it trail.
const stalledSegments = 3

// pages builds the answers that cost a pass over all channels, off the server's own goroutines.
type pages = *flight.Pool[string, web.Response]

func newPages(ctx context.Context) pages {
	return flight.NewPool[string, web.Response](ctx, flight.Limits{
		Running: 2, Jobs: 2, Callers: 1024, Queued: time.Second, Timeout: time.Second,
	})
}

var noMetrics = web.Text(http.StatusForbidden, "metrics need an operator's certificate, at the packager's other address")

// page answers the paths outside /live/.
func (o *Origin) page(r *web.Request, later web.Replier) web.Response {
	var build func() web.Response
	switch string(r.Path) {
	case "/time":
		response := web.Text(http.StatusOK, "")
		response.Body = o.options.Now().Wall.UTC().AppendFormat(nil, "2006-01-02T15:04:05.000Z")
		return response
	case "/healthz":
		build = o.Health
	case "/metrics":
		if o.options.Metrics == nil {
			return noMetrics
		}
		build = func() web.Response {
			return web.Response{Status: http.StatusOK, Type: "text/plain; version=0.0.4; charset=utf-8", CacheControl: "no-store", Body: o.options.Metrics()}
		}
	default:
		return noPath
	}
	o.pages.Do(string(r.Path), func(context.Context) (web.Response, error) { return build(), nil }, func(response web.Response, err error) {
		if err != nil {
			o.fail(later, err)
		} else {
			later.Reply(response)
		}
	})
	return web.Later
}

// Health is the answer to /healthz. It fails while any channel is stalled. Anyone may ask, so it
// names none.
func (o *Origin) Health() web.Response {
	stalled := o.Stalled()
	if len(stalled) == 0 {
		return web.Text(http.StatusOK, "ok")
	}
	return web.Text(http.StatusServiceUnavailable, fmt.Sprintf("the live edge has stopped on %d of %d channels",
		len(stalled), len(*o.channels.Load())))
}

// Stalled returns the sorted names of the channels that are halted, or are on air with an edge that
// is missing or has stopped.
func (o *Origin) Stalled() []string {
	now := o.options.Now()
	var stalled []string
	for name, c := range *o.channels.Load() {
		s := c.state.Load()
		stopped := !s.ended() && now.Mono-s.advanced > stalledSegments*c.segment
		if !s.listed() {
			slot := s.Channel.SlotAt(now.Wall)
			stopped = slot > s.Channel.First+stalledSegments && slot < s.Channel.End
		}
		if stopped || s.Halted {
			stalled = append(stalled, name)
		}
	}
	slices.Sort(stalled)
	return stalled
}
