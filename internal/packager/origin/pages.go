package origin

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"time"

	"lockstep/internal/base/flight"
	"lockstep/internal/packager"
	"lockstep/internal/packager/manifest"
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

// page answers the paths outside the outputs.
func (o *Origin) page(r *web.Request, later web.Replier) web.Response {
	var build func() web.Response
	switch string(r.Path) {
	case "/time":
		response := web.Text(http.StatusOK, "")
		response.Body = o.playersTime(r.Query).UTC().AppendFormat(nil, "2006-01-02T15:04:05.000Z")
		return response
	case "/healthz":
		build = o.Health
	case "/metrics":
		if o.options.Metrics == nil {
			return noMetrics
		}
		build = func() web.Response {
			return web.Response{Status: http.StatusOK, Type: "text/plain; version=0.0.4; charset=utf-8", CacheControl: web.Unstorable, Body: o.options.Metrics()}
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

// usualOffset is how far a source may seem to be from the hosts' clocks just by the time that encoding takes.
// An MPD's suggested delay allows for that already.
const usualOffset = 5 * time.Second

// playersTime returns the time by which DASH players find a channel's live edge. An MPD's times are the source's, so
// by the hosts' clocks a late source's segments would have expired, and an early one's would not be there yet.
func (o *Origin) playersTime(query []byte) time.Time {
	now := o.options.Now().Wall
	for pair := range bytes.SplitSeq(query, []byte("&")) {
		name, named := bytes.CutPrefix(pair, []byte(manifest.ClockQuery))
		if !named {
			continue
		}
		name = unescape(name)
		c, planned := o.channel(name), o.roster.cluster.Load().Channel(string(name))
		if c == nil || planned == nil {
			continue
		}
		if ch := c.state.Load().withSourceTime(*planned); ch.Ahead.Abs() > usualOffset {
			return ch.TimeAt(now)
		}
	}
	return now
}

// Health is the answer to /healthz: whether this packager is as good as any other. A channel that has
// stalled, or a cluster that has paused, is the same at all of them, and a balancer must not drop them for it.
func (o *Origin) Health() web.Response {
	if !o.options.Core.HearsStores() {
		return web.Text(http.StatusServiceUnavailable, "this packager hears no store")
	}
	if o.options.Retired != nil && o.options.Retired() != "" {
		return web.Text(http.StatusServiceUnavailable, o.options.Retired())
	}
	now, starting := o.options.Now().Wall, false
	for c := range o.eachFollowed {
		s := c.state.Load()
		if s.listed() {
			return healthy
		}
		starting = starting || s.Role == packager.Owner && s.due(now)
	}
	if starting {
		return web.Text(http.StatusServiceUnavailable, "this packager lists no channel yet")
	}
	return healthy
}

var healthy = web.Text(http.StatusOK, "ok")

// due reports whether a channel should have a live edge by now.
func (s *state) due(now time.Time) bool {
	slot := s.Channel.SlotAt(now)
	return slot > s.Channel.First+stalledSegments && slot < s.Channel.End
}

// Stalled returns the sorted names of the channels that are halted, or have their owner here and are on
// air with an edge that is missing or has stopped.
func (o *Origin) Stalled() []string {
	now := o.options.Now()
	var stalled []string
	for c := range o.eachFollowed {
		s := c.state.Load()
		stopped := !s.ended() && now.Mono-s.advanced > stalledSegments*c.segment
		if !s.listed() {
			stopped = s.due(now.Wall)
		}
		if stopped && s.Role == packager.Owner || s.Halted {
			stalled = append(stalled, c.name)
		}
	}
	slices.Sort(stalled)
	return stalled
}
