package origin

import (
	"context"
	"runtime"
	"time"

	"lockstep/internal/base/flight"
	"lockstep/internal/base/weighted"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/packager/web"
	"lockstep/internal/plan/config"
)

const (
	madeBytes      = 128 << 20 // of manifests with ?start=, slates and archived init segments
	madeEntryBytes = 512

	// turnWithin is how long a job waits to read an archive, or to render.
	turnWithin = 1500 * time.Millisecond
)

// past makes and keeps what is too slow or too various to belong to a slot's documents. Jobs take
// turns only for what is scarce: for the archives, so that a slow one holds up no job that does without
// it, and for the processor, most of which is left to live viewers.
type past struct {
	ctx       context.Context
	made      *weighted.LRU[recipe, product]
	jobs      *jobs
	expiries  *flight.Pool[string, struct{}]
	renderers turns
	decoders  turns // of thumbnails
	history   history
	inits     archivedInits
}

type jobs = flight.Pool[recipe, body]

func newPast(ctx context.Context) past {
	return past{
		ctx:  ctx,
		made: weighted.New[recipe, product](madeBytes, nil),
		jobs: flight.NewPool[recipe, body](ctx, flight.Limits{
			Running: 8192, Jobs: 8192, Callers: 256 << 10, Queued: turnWithin, Timeout: 20 * time.Second,
		}),
		expiries:  flight.NewPool[string, struct{}](ctx, expiryLimits),
		renderers: make(turns, max(1, runtime.GOMAXPROCS(0)/4)),
		decoders:  make(turns, max(1, runtime.GOMAXPROCS(0)/4)),
		history:   newHistory(),
		inits:     newArchivedInits(),
	}
}

// turns lets as many work at once as it has room for.
type turns chan struct{}

// take runs work in its turn, or fails with flight.ErrShed.
func (t turns) take(work func() error) error {
	select {
	case t <- struct{}{}:
		defer func() { <-t }()
		return work()
	case <-time.After(turnWithin):
		return flight.ErrShed
	}
}

// recipe is everything that the bytes of a made body depend on.
type recipe struct {
	channel      *config.Channel
	output       *output // of a manifest
	backups      *string // the first; a reload makes a new list
	query        string
	wrapping     uint64 // names the key that an MPD's licences are made with
	era          uint64 // see expiry
	from, to     timeline.Slot
	until        timeline.Slot // where an Event will stop growing
	track        int32
	takedowns    int32 // how many the channel has; none is ever withdrawn
	firsts       int32 // how many first init segments are known: gaps that name no format are like them
	init         outcome.Digest
	cut          manifest.CutName
	kind         kind
	form         manifest.Form
	skip, gzip   bool
	ended, slate bool
	finalMPD     bool
	thumbnail    bool
	visibility   visibility // of a slate's slot
	checksFor    *output    // see onceChecked
}

// product is a made body. A manifest that follows the edge replaces its own version for the slot before.
type product struct {
	body
	from, to timeline.Slot
}

// serves reports whether it is as new as r asks. Retention can move a window's start while its end stands still.
func (p *product) serves(r recipe) bool { return p.to > r.to || p.to == r.to && p.from >= r.from }

// made responds with a body that is kept from before or is built once for all who ask.
func (c *channel) made(r recipe, later web.Replier, build func(context.Context) (body, error), respond func(*body) web.Response) web.Response {
	p := &c.origin.past
	key := r
	if r.form == manifest.Event {
		key.to = 0
	} else if r.form == manifest.Live && r.output != nil {
		key.from, key.to = 0, 0
	}
	if kept, ok := p.made.Get(key); ok && kept.serves(r) {
		return respond(&kept.body)
	}
	pool := p.jobs
	if r.thumbnail && r.kind == segment {
		pool = c.thumbnails
	}
	pool.Do(r, func(ctx context.Context) (body, error) {
		if kept, ok := p.made.Get(key); ok && kept.serves(r) {
			return kept.body, nil
		}
		b, err := build(ctx)
		if err == nil && !b.passing {
			p.made.Put(key, product{b, r.from, r.to}, int64(cap(b.bytes))+madeEntryBytes)
		}
		return b, err
	}, func(b body, err error) {
		if err != nil {
			c.origin.fail(later, err)
		} else {
			reply(later, respond(&b))
		}
	})
	return web.Later
}

// shifted answers a request for a manifest with ?start=. A range grows as an Event until all of it is decided.
func (c *channel) shifted(s *state, asked *request, later web.Replier) web.Response {
	q := *asked // outlives this call
	r := c.recipeFor(s, &q)
	r.from = q.shift.from
	if c.isFinal(s, &q) {
		r.form, r.to = manifest.Recording, min(q.shift.to, s.Channel.End)
		q.blocking, q.skip = false, false // nothing blocks or skips after EXT-X-ENDLIST
	} else {
		r.form, r.to, r.until, r.ended, r.skip = manifest.Event, s.Edge+1, q.shift.to, s.ended(), q.skip
	}
	if r.from >= r.to {
		return noSlots
	}
	if !q.kind.isPlaylist() { // so playlists are shared by all the starts within a slot
		r.query = q.shift.query
	}
	low := !q.blocking && !q.skip // those follow the live edge
	if q.busy && low {
		return c.origin.shed(later)
	}
	build := func(ctx context.Context) (b body, err error) {
		l := manifest.Listing{Channel: s.Channel, Firsts: s.FirstInits, Form: r.form, Query: r.query, Backups: s.backups, Ended: r.ended}
		l.LicenceBase, l.LicenceIsGuess, l.Licensed = q.output.licenceBase, q.output.noRegionURL, q.output.licensed
		l.Output, l.Filter, l.Excluded, l.Delay = q.output.Name, q.output.Filter, s.documentsOf(q.output).excluded, s.delay
		l.Delivery, l.Breaks = q.output.Delivery, q.output.Breaks
		if q.isAsRecorded() {
			l.Backups = nil // they are viewers' addresses
		}
		if err := c.gather(ctx, s, r.from, r.to, &l); err != nil {
			return b, err
		}
		if err := c.gatherStored(ctx, s, &q, &l); err != nil {
			return b, err
		}
		// The span before may be deleted while this one is kept, and the playlist must keep its bytes then.
		if opensSpan := r.from%c.origin.roster.cluster.Load().ArchiveSpan == 0; !opensSpan {
			if err := c.gatherBefore(ctx, s, &q, &l); err != nil {
				return b, err
			}
		}
		return c.renderInTurn(&q, l)
	}
	respond := func(b *body) web.Response {
		response := q.manifest(b, recordingLife)
		if response.Low = low; r.form != manifest.Recording {
			response.CacheControl = c.life(s, &q)
		}
		return response
	}
	return c.unlessExpired(s, r.from, r.to, later, func() web.Response {
		if r.to-r.from > MaxSpan {
			return tooLong
		}
		return c.made(r, later, build, respond)
	})
}

// recipeFor returns the recipe of the manifest that q asks for, but for its form and its slots.
func (c *channel) recipeFor(s *state, q *request) recipe {
	r := recipe{channel: s.Channel, output: q.output, era: c.era(), track: q.track, firsts: int32(len(s.FirstInits)), kind: q.kind, gzip: q.gzip, thumbnail: q.thumbnail}
	if !q.kind.isPlaylist() && len(s.backups) > 0 {
		r.backups = &s.backups[0]
	}
	if q.wrapping != nil {
		r.wrapping = q.wrapping.ID()
	}
	return r
}

// renderInTurn renders a manifest that may be long, once the processor can be spared.
func (c *channel) renderInTurn(q *request, l manifest.Listing) (b body, err error) {
	if q.kind.isPlaylist() && !l.HasPlaylist(int(q.track)) {
		return b, errNotCarried
	}
	if q.wrapping != nil {
		if err = checkWrapping(q.wrapping, &l); err != nil {
			return b, err
		}
	}
	err = c.origin.past.renderers.take(func() error {
		b = c.render(q, l)
		if b.empty {
			return errFilteredOut
		}
		if q.gzip {
			b = b.compress()
		}
		return nil
	})
	return b, err
}

// gatherBefore fills in the cues of the segment before a listing's rows, if the manifest that q asks for depends on them.
func (c *channel) gatherBefore(ctx context.Context, s *state, q *request, l *manifest.Listing) error {
	from := first(l.Rows)
	switch {
	case !q.kind.isPlaylist() || !l.NeedsBefore():
		l.Before = nil
	case s.listed() && from == first(s.Rows):
		l.Before = s.Before
	default:
		rows, err := c.origin.past.history.rows(ctx, c, s, from-1, from)
		if err != nil {
			return err
		}
		l.Before = new(rows[0].Cues())
	}
	return nil
}

// gather fills in a listing's rows, those of [from, to), and their init segments.
func (c *channel) gather(ctx context.Context, s *state, from, to timeline.Slot, l *manifest.Listing) (err error) {
	if l.Rows, err = c.origin.past.history.rows(ctx, c, s, from, to); err != nil {
		return err
	}
	l.Inits, err = c.initsOf(ctx, s, l.Rows)
	return err
}
