// Package origin answers viewers: it turns a packager's Views into manifests and segments.
//
// Its one hard duty is that no viewer is ever sent backwards. An answer that depends on where the
// live edge is, be it a manifest or a 404, comes only from a View that is fresh for the moment the
// request arrived. Any other request is held until there is one, or fails with 503.
package origin

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"lockstep/internal/base/flight"
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/packager/secrets"
	"lockstep/internal/packager/segments"
	"lockstep/internal/packager/web"
	"lockstep/internal/plan/config"
	"lockstep/internal/protect/wrapping"
)

// ErrPending says that some slot of a range is not known to be decided.
var ErrPending = errors.New("some of that range has yet to be filled in, as after a pause; try again")

// ErrExpired says that the archives no longer keep a slot.
var ErrExpired = errors.New("the archive's retention has passed")

// Core is the packager that follows the stores.
type Core interface {
	// Ask says that a request is waiting for a fresher View. It must not block.
	Ask(channel string)
	// Await is Ask for a blocking reload that waits for a later slot. Unless the View is stale for it, that only keeps leases renewed.
	Await(channel string, isStale bool)
	// Rows returns the decided rows that cover [from, to), from the stores' outcomes or an archive.
	Rows(ctx context.Context, ch *config.Channel, from, to timeline.Slot) ([]outcome.Row, error)
	// Nearby returns a context in which Rows fails with segments.ErrNotNearby once this region's archive has said that it lacks some.
	Nearby(context.Context) context.Context
	// LowWatermark returns the slot below which Rows needs an archive.
	LowWatermark(ch *config.Channel) timeline.Slot
	// Oldest returns the first slot that retention has left in any archive. It must not block.
	Oldest(ch *config.Channel) timeline.Slot
	// HearsStores reports whether any store is being heard, or any owner if this packager needs no store.
	HearsStores() bool
	// ArchivedInit returns an init segment from an archive: for the zero digest, the track's first.
	ArchivedInit(ctx context.Context, ch *config.Channel, name outcome.InitName) ([]byte, error)
}

// Options is what an Origin needs.
type Options struct {
	Cluster  *config.Cluster
	Core     Core
	Reader   *segments.Cache
	Secrets  *secrets.Files // has read the files of Cluster's outputs
	Wrapping *wrapping.File // unwraps protected channels' keys
	Metrics  func() []byte  // the page at /metrics, or nil if it is not public; it may block
	// Retired, if set, returns why balancers should send viewers elsewhere, or "".
	Retired func() string
	// Confirmed reports whether the cluster file is known to be the one in force. Nil stands for always.
	Confirmed func() bool
	// Seek looks up a channel that Cluster lacks, as lookup.Cache does. Nil stands for a Cluster that has them all.
	Seek func(name string, done func(error))
	// Takedowns returns those that are decided, and Held whether holds keep some slots past the retention. Nil stands for none.
	Takedowns func() config.Takedowns
	Held      func(ch *config.Channel, from, to timeline.Slot) bool
	// ArchiveEra rises when rows that were read from the archives must be read again. Nil stands for never.
	ArchiveEra func(channel string) uint64
	// Deleted returns those of a few slots that every archive has deleted, whatever the cluster file keeps now. Of those that are
	// doubted, no archive that answered has a copy. Nil stands for none.
	Deleted func(ctx context.Context, ch *config.Channel, from, to timeline.Slot) (deleted, doubted span.Set[timeline.Slot])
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
	roster   roster
	followed sync.Map     // of the channels, as keys, those that the packager follows
	firstDue atomic.Int64 // by timeline.Mono; none of those is due before it
	backups  atomic.Pointer[[]string]
	outputs  atomic.Pointer[outputs]
	past     past
	pages    pages

	reviewers *reviewers
	busyTurns *rate.Limiter // see inTurn
}

// New returns an Origin whose background work ends with ctx. Call Sweep regularly.
func New(ctx context.Context, options Options) *Origin {
	o := &Origin{options: options, past: newPast(ctx), pages: newPages(ctx), reviewers: newReviewers(), busyTurns: rate.NewLimiter(rate.Every(busySpacing), 1)}
	o.outputs.Store(&outputs{})
	o.Reconfigure(options.Cluster)
	return o
}

// Reconfigure adopts a new list of channels, outputs and backup regions.
func (o *Origin) Reconfigure(cluster *config.Cluster) {
	o.backups.Store(new(manifest.BackupsOf(cluster)))
	o.configureOutputs(cluster)
	o.carryOver(cluster)
}

// Publish takes a channel's new View. It does not block, and renders nothing.
func (o *Origin) Publish(view packager.View) {
	if c := o.channel([]byte(view.Channel.Name)); c != nil {
		c.publish(view)
	}
}

func (o *Origin) eachFollowed(yield func(*channel) bool) {
	o.followed.Range(func(c, _ any) bool { return yield(c.(*channel)) })
}

// Serve implements web.Handler.
func (o *Origin) Serve(r *web.Request, later web.Replier) web.Response {
	if r.Patience > 0 {
		return o.serveWithin(r, later)
	}
	return o.serve(r, later)
}

func (o *Origin) serve(r *web.Request, later web.Replier) web.Response {
	name, rest, ok := cutOutput(r.Path)
	if !ok {
		return o.page(r, later)
	}
	out, refusal := o.admit(name, r)
	if refusal != nil && refusal.Status == http.StatusNotFound && string(rest) == admissionFile {
		return nobodyAdmitted
	}
	if refusal != nil {
		return *refusal
	}
	if string(rest) == admissionFile {
		return admitted
	}
	if string(rest) == manifest.SteeringFile {
		return out.steering
	}
	return o.serveIn(out, rest, r, later)
}

// serveIn answers a request that an output has admitted. path is what follows the output's folder.
func (o *Origin) serveIn(out *output, path []byte, r *web.Request, later web.Replier) web.Response {
	name, rest, ok := bytes.Cut(path, []byte{'/'})
	if !ok {
		return noPath
	}
	c := o.channel(name)
	if c == nil {
		return o.seek(string(name), out, path, r, later)
	}
	s := c.state.Load()
	if isKeyFile(rest) {
		return c.serveKeys(s, rest, r, later)
	}
	q := request{output: out, arrived: r.Arrived, gzip: r.Gzip, busy: r.Busy, impatient: r.Patience > 0}
	if refusal := q.parse(s, rest, r); refusal == &noTrack {
		return o.unknown(*refusal)
	} else if refusal != nil {
		return *refusal
	}
	if s.isFilteredOut(&q) {
		return filteredOut
	}
	if c.standing(s, &q) != ready {
		return c.park(s, &q, later)
	}
	return contained(func() web.Response { return c.answer(s, &q, later) })
}

var metABug = web.Text(http.StatusServiceUnavailable, "this request met a bug; the packager's log has it")

// contained makes an answer, so that a bug in doing so costs that request and not the process.
func contained(answer func() web.Response) web.Response {
	response := metABug
	_ = flight.Contain(func() error { response = answer(); return nil })
	return response
}

var (
	noChannel = web.Text(http.StatusNotFound, "no such channel")
	behind    = web.Text(http.StatusServiceUnavailable, "this packager does not know that name, but may have missed a cluster file; try another")
)

// unknown refuses a name that the cluster file lacks. It may be in a newer file.
func (o *Origin) unknown(refusal web.Response) web.Response {
	if o.options.Confirmed != nil && !o.options.Confirmed() {
		return behind
	}
	return refusal
}
