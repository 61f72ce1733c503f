// Package origin answers viewers: it turns a packager's Views into manifests and segments.
//
// Its one hard duty is that no viewer is ever sent backwards. An answer that depends on where the
// live edge is, be it a manifest or a 404, comes only from a View that is fresh for the moment the
// request arrived. Any other request is held until there is one, or fails with 503.
package origin

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"lockstep/internal/config"
	"lockstep/internal/manifest"
	"lockstep/internal/outcome"
	"lockstep/internal/packager"
	"lockstep/internal/packager/segments"
	"lockstep/internal/packager/web"
	"lockstep/internal/timeline"
)

// ErrExpired says that the archives no longer keep a slot.
var ErrExpired = errors.New("the archive's retention has passed")

// Core is the packager that follows the stores.
type Core interface {
	// Ask says that a request is waiting for a fresher View. It must not block.
	Ask(channel string)
	// Rows returns the decided rows that cover [from, to), from the stores' outcomes or an archive.
	Rows(ctx context.Context, ch *config.Channel, from, to timeline.Slot) ([]outcome.Row, error)
	// ArchivedInit returns a track's init segment from an archive.
	ArchivedInit(ctx context.Context, ch *config.Channel, track int) ([]byte, error)
}

// Options is what an Origin needs.
type Options struct {
	Cluster *config.Cluster
	Core    Core
	Shelf   *segments.Shelf
	Metrics func() []byte           // the page at /metrics, or nil if it is not public; it may block
	Now     func() timeline.Instant // timeline.Now, outside tests
}

// Stats counts what an Origin has done.
type Stats struct {
	Held     atomic.Int64 // requests waiting now, for freshness or for a slot
	Stale    atomic.Int64 // requests that failed because freshness could not be confirmed
	Shed     atomic.Int64 // requests refused for lack of room
	Rendered atomic.Int64 // manifests
}

// Origin is a web.Handler. Publish and Reconfigure must not be called concurrently with each other
// or themselves; all else is safe for concurrent use.
type Origin struct {
	Stats Stats

	options  Options
	channels atomic.Pointer[map[string]*channel]
	backups  []string
	past     past
	pages    pages
}

// New returns an Origin whose background work ends with ctx. Call Sweep regularly.
func New(ctx context.Context, options Options) *Origin {
	o := &Origin{options: options, past: newPast(ctx), pages: newPages(ctx)}
	o.channels.Store(&map[string]*channel{})
	o.Reconfigure(options.Cluster)
	return o
}

// Reconfigure adopts a new list of channels and of backup regions.
func (o *Origin) Reconfigure(cluster *config.Cluster) {
	o.backups = manifest.BackupsOf(cluster)
	before := *o.channels.Load()
	after := make(map[string]*channel, len(cluster.Channels))
	for _, ch := range cluster.Channels {
		c, view := before[ch.Name], packager.View{FreshUntil: -1}
		if c == nil || c.state.Load().Channel.Fingerprint() != ch.Fingerprint() {
			c = &channel{origin: o, name: ch.Name, segment: ch.Duration()}
			target := ch.TargetDuration()
			c.patience = holdTargets * time.Duration(target) * time.Second
		} else {
			view = c.state.Load().View
		}
		view.Channel = ch
		c.publish(view)
		after[ch.Name] = c
	}
	o.channels.Store(&after)
	for name, c := range before {
		if after[name] != c {
			c.remove()
		}
	}
}

// Publish takes a channel's new View. It does not block, and renders nothing.
func (o *Origin) Publish(view packager.View) {
	if c := (*o.channels.Load())[view.Channel.Name]; c != nil {
		c.publish(view)
	}
}

// Sweep times out held requests, and repeats the question for those that need it.
func (o *Origin) Sweep() {
	now := o.options.Now().Mono
	for _, c := range *o.channels.Load() {
		if due := c.due.Load(); due != 0 && now >= time.Duration(due) {
			c.review()
		}
	}
}

// Serve implements web.Handler.
func (o *Origin) Serve(r *web.Request, later web.Replier) web.Response {
	name, rest, ok := cutChannel(r.Path)
	if !ok {
		return o.page(r, later)
	}
	c := (*o.channels.Load())[string(name)]
	if c == nil {
		return noChannel
	}
	s := c.state.Load()
	q := request{arrived: r.Arrived, gzip: r.Gzip, busy: r.Busy}
	if refusal := q.parse(s.Channel, rest, r); refusal != nil {
		return *refusal
	}
	if c.standing(s, &q) != ready {
		return c.hold(s, &q, later)
	}
	return c.answer(s, &q, later)
}

var noChannel = web.Text(http.StatusNotFound, "no such channel")
