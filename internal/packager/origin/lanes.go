package origin

import (
	"context"
	"errors"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"lockstep/internal/base/flight"
	"lockstep/internal/base/usage"
	"lockstep/internal/base/weighted"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/packager/web"
)

// lanes divides the work of making bodies. They share no queue and no memory, so live work never waits behind a rewind.
// The bound on memory in docs/viewers.md counts on the sizes here.
type lanes struct {
	windows *lane // the live manifests of outputs that have their own window, and media near a delayed edge, which may wait for an archive
	live    *lane // media near the live edge
	rewinds *lane // all else, on a quarter of the processors
}

const (
	// How long a job waits for each thing that is scarce. A live viewer has nowhere better to go, and its player waits longer.
	rewindWaits, liveWaits = 1500 * time.Millisecond, 6 * time.Second

	// A lane reads rows by at most archiveReaders from the region's archive, and as many from others.
	archiveReaders = 32

	listingBytes = 64 << 20
)

func newLanes(ctx context.Context) lanes {
	all, quarter := usage.Cores, max(1, usage.Cores/4)
	return lanes{
		windows: newLane(ctx, laneLimits{waits: liveWaits, processors: all, decoders: quarter, made: 64 << 20, media: 32 << 20, blocks: 128 << 20}),
		live:    newLane(ctx, laneLimits{waits: liveWaits, processors: all, decoders: quarter, made: 48 << 20, media: 128 << 20}),
		rewinds: newLane(ctx, laneLimits{waits: rewindWaits, processors: quarter, decoders: quarter, made: 64 << 20, media: 32 << 20, blocks: 16 << 20}),
	}
}

// forMedia returns the lane of a body that all outputs share.
func (all *lanes) forMedia(live bool) *lane {
	if live {
		return all.live
	}
	return all.rewinds
}

// laneFor returns that of a request for a segment.
func (c *channel) laneFor(s *state, q *request) *lane {
	all, ch := &c.origin.past.lanes, s.Channel
	if !s.isLive(q.slot) && s.isLive(q.slot+ch.Slots(q.output.DelayIn(ch))) {
		return all.windows
	}
	return all.forMedia(s.isLive(q.slot))
}

type laneLimits struct {
	waits                time.Duration
	processors, decoders int
	made, blocks         int64 // the bytes that it keeps, of bodies and of long playlists' blocks
	media                int64 // the bytes of the segments that its jobs may hold, and a quarter as many for thumbnails
}

// lane makes and keeps one class of bodies. Its jobs take turns only for what is scarce, so that a slow archive or decoder holds up
// no job that does without it.
type lane struct {
	made   *weighted.LRU[recipe, product]
	blocks *manifest.Blocks
	jobs   *jobs

	processors, decoders room // one for each job
	readers, farReaders  room // likewise; the second is for what the region's own archive lacks, which may wait long for other regions
	listings             room // in bytes, for the rows of manifests that wait for a processor
	media, stills        room // in bytes, for cuts and assembled segments, and for thumbnails
}

type jobs = flight.Pool[recipe, body]

func newLane(ctx context.Context, limits laneLimits) *lane {
	roomFor := func(size int64) room { return room{semaphore.NewWeighted(size), size, limits.waits} }
	return &lane{
		made: weighted.New[recipe, product](limits.made, nil), blocks: manifest.NewBlocks(limits.blocks),
		jobs:       flight.NewPool[recipe, body](ctx, flight.Limits{Running: 8192, Jobs: 8192, Callers: 256 << 10, Queued: limits.waits, Timeout: 20 * time.Second}),
		processors: roomFor(int64(limits.processors)), decoders: roomFor(int64(limits.decoders)),
		readers: roomFor(archiveReaders), farReaders: roomFor(archiveReaders),
		listings: roomFor(listingBytes), media: roomFor(limits.media), stills: roomFor(limits.media / 4),
	}
}

// room is so much of something scarce. Jobs get it in the order in which they came.
type room struct {
	free  *semaphore.Weighted
	size  int64
	waits time.Duration
}

// errAbandoned ends a job whose viewer left while it waited for room.
var errAbandoned = errors.New("the viewer has left")

// take runs work once there is so much room, or alone if it needs more than there is. It may fail with flight.ErrShed or errAbandoned.
func (r room) take(ctx context.Context, amount int64, work func() error) error {
	amount = min(amount, r.size)
	waiting, cancel := context.WithTimeout(ctx, r.waits)
	defer cancel()
	if r.free.Acquire(waiting, amount) != nil {
		return flight.ErrShed
	}
	defer r.free.Release(amount)
	if j, ok := ctx.Value(jobKey{}).(job); ok && hasLeft(j.viewer) {
		return errAbandoned
	}
	return work()
}

// hold is take for memory that the job has already, and would keep while it waited.
func (r room) hold(amount int64, work func() error) error {
	if amount = min(amount, r.size); !r.free.TryAcquire(amount) {
		return flight.ErrShed
	}
	defer r.free.Release(amount)
	return work()
}

// weightOf returns about how many bytes a listing has to itself. Its rows' choices are the history's.
func weightOf(l *manifest.Listing) int64 {
	const rowBytes, initBytes = 80, 96
	rows := len(l.Earlier) + len(l.Rows)
	if l.Stored != nil {
		rows += len(l.Stored.Rows)
	}
	return int64(rows*rowBytes + len(l.Inits)*initBytes)
}

// bytesOf returns the room that some slots of a track need. A slate, or the connection of a small read, counts as leastMedia.
func bytesOf(choices ...outcome.Choice) (bytes int64) {
	const leastMedia = 64 << 10
	for _, choice := range choices {
		bytes += max(int64(choice.Size), leastMedia)
	}
	return bytes
}

// job is what the context of a made body's work carries.
type job struct {
	lane   *lane
	viewer web.Replier // who asked first
}

type jobKey struct{}

func withJob(ctx context.Context, j job) context.Context { return context.WithValue(ctx, jobKey{}, j) }

// laneOf returns the lane of the job that a context belongs to.
func laneOf(ctx context.Context) *lane { return ctx.Value(jobKey{}).(job).lane }

// hasLeft reports whether a viewer has cancelled its request.
func hasLeft(viewer web.Replier) bool {
	if i, ok := viewer.(*impatient); ok {
		return hasLeft(i.viewer)
	}
	return web.IsCancelled(viewer)
}

// ranked marks the media of a rewind as less urgent than live's.
func ranked(response web.Response, live bool) web.Response {
	response.Low = !live && response.Status == http.StatusOK
	return response
}
