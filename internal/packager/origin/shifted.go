package origin

import (
	"context"
	"runtime"
	"time"

	"lockstep/internal/flight"
	"lockstep/internal/manifest"
	"lockstep/internal/packager/web"
	"lockstep/internal/timeline"
	"lockstep/internal/weighted"
)

const (
	madeBytes      = 128 << 20 // of manifests with ?start=, slates and archived init segments
	madeEntryBytes = 512
)

// past makes and keeps what is too slow or too various to belong to a slot's documents. Reading
// rows may wait for an archive, so many jobs run at once; rendering is bound by the processor, so
// few do that, and the rest of the machine is left to live viewers.
type past struct {
	made      *weighted.LRU[recipe, product]
	jobs      *flight.Pool[recipe, body]
	renderers chan struct{}
	history   history
}

func newPast(ctx context.Context) past {
	return past{
		made: weighted.New[recipe, product](madeBytes, nil),
		jobs: flight.NewPool[recipe, body](ctx, flight.Limits{
			Running: 32, Jobs: 4096, Callers: 256 << 10, Queued: 2 * time.Second, Timeout: 20 * time.Second,
		}),
		renderers: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4)),
		history:   newHistory(),
	}
}

// recipe is everything that the bytes of a made body depend on.
type recipe struct {
	channel    string
	backups    *string // the first; a reload makes a new list
	query      string
	from, to   timeline.Slot
	track      int32
	kind       kind
	form       manifest.Form
	skip, gzip bool
	ended      bool
}

// product is a made body. An append-only manifest replaces its own version for the slot before.
type product struct {
	body
	to timeline.Slot
}

// made responds with a body that is kept from before or is built once for all who ask.
func (c *channel) made(r recipe, later web.Replier, build func(context.Context) (body, error), respond func(*body) web.Response) web.Response {
	p := &c.origin.past
	r.channel = c.name
	key := r
	if r.form == manifest.Event {
		key.to = 0
	}
	if kept, ok := p.made.Get(key); ok && kept.to >= r.to {
		return respond(&kept.body)
	}
	p.jobs.Do(r, func(ctx context.Context) (body, error) {
		if kept, ok := p.made.Get(key); ok && kept.to >= r.to {
			return kept.body, nil
		}
		b, err := build(ctx)
		if err == nil {
			p.made.Put(key, product{b, r.to}, int64(cap(b.bytes))+madeEntryBytes)
		}
		return b, err
	}, func(b body, err error) {
		if err != nil {
			c.origin.fail(later, err)
		} else {
			later.Reply(respond(&b))
		}
	})
	return web.Later
}

// shifted answers a request for a manifest with ?start=.
func (c *channel) shifted(s *state, asked *request, later web.Replier) web.Response {
	q := *asked // outlives this call
	r := recipe{from: q.shift.from, to: q.shift.to, track: q.track, kind: q.kind, form: q.form(), skip: q.skip, gzip: q.gzip}
	if r.form == manifest.Event {
		if r.to, r.ended = s.Edge+1, s.ended(); r.to-r.from > MaxSpan {
			return tooLong
		}
	}
	if q.kind == master {
		r.to = 0 // it lists no slot
	}
	if q.kind != media { // so playlists are shared by all the starts within a slot
		if r.query = q.shift.query; len(s.backups) > 0 {
			r.backups = &s.backups[0]
		}
	}
	low := !q.blocking && !q.skip // those follow the live edge
	if q.busy && low {
		return c.origin.shed(later)
	}
	return c.made(r, later, func(ctx context.Context) (body, error) {
		l := manifest.Listing{Channel: s.Channel, Form: r.form, Query: r.query, Backups: s.backups, Ended: r.ended}
		if err := c.gather(ctx, s, r, &l); err != nil {
			return body{}, err
		}
		c.origin.past.renderers <- struct{}{}
		defer func() { <-c.origin.past.renderers }()
		b := c.render(&q, l)
		if q.gzip {
			b = b.compress()
		}
		return b, nil
	}, func(b *body) web.Response {
		response := q.manifest(b, recordingLife)
		if response.Low = low; r.form != manifest.Recording {
			response.CacheControl = c.life(s, &q)
		}
		return response
	})
}

// gather fills in a listing's init segments and rows.
func (c *channel) gather(ctx context.Context, s *state, r recipe, l *manifest.Listing) (err error) {
	core := c.origin.options.Core
	if l.Inits = s.Inits; !s.hasInits() {
		l.Inits = make([][]byte, len(s.Channel.Tracks))
		for track := range l.Inits {
			if l.Inits[track], err = core.ArchivedInit(ctx, s.Channel, track); err != nil {
				return err
			}
		}
	}
	if r.kind != master {
		l.Rows, err = c.origin.past.history.rows(ctx, core, s.Channel, r.from, r.to)
	}
	return err
}
