package origin

import (
	"context"
	"errors"

	"lockstep/internal/base/flight"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/packager/web"
	"lockstep/internal/plan/config"
)

// madeEntryBytes is charged for each body that is kept, on top of its own bytes.
const madeEntryBytes = 512

// past makes and keeps what is too slow or too various to belong to a slot's documents.
type past struct {
	lanes
	ctx      context.Context
	expiries *flight.Pool[string, struct{}]
	history  history
	inits    archivedInits
}

func newPast(ctx context.Context) past {
	return past{newLanes(ctx), ctx, flight.NewPool[string, struct{}](ctx, expiryLimits), newHistory(), newArchivedInits()}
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
	cutMedia     cutMediaName
	visibility   visibility // of a slate's slot
	checksFor    *output    // see onceChecked
}

// ofEntries returns what a playlist's entries depend on, whichever of them it lists.
func (r recipe) ofEntries() recipe {
	return recipe{channel: r.channel, output: r.output, era: r.era, track: r.track, takedowns: r.takedowns, firsts: r.firsts, kind: r.kind}
}

// product is a made body. A manifest that follows the edge replaces its own version for the slot before.
type product struct {
	body
	from, to timeline.Slot
}

// serves reports whether it is as new as r asks. Retention can move a window's start while its end stands still.
func (p *product) serves(r recipe) bool { return p.to > r.to || p.to == r.to && p.from >= r.from }

// made responds with a body that is kept from before or is built once for all who ask.
func (c *channel) made(in *lane, r recipe, later web.Replier, build func(context.Context) (body, error), respond func(*body) web.Response) web.Response {
	key := r
	if r.form == manifest.Event {
		key.to = 0
	} else if r.form == manifest.Live && r.output != nil {
		key.from, key.to = 0, 0
	}
	if kept, ok := in.made.Get(key); ok && kept.serves(r) {
		return respond(&kept.body)
	}
	pool := in.jobs
	if r.thumbnail && r.kind == segment {
		pool = c.thumbnails[in]
	}
	pool.Do(r, func(ctx context.Context) (body, error) {
		if kept, ok := in.made.Get(key); ok && kept.serves(r) {
			return kept.body, nil
		}
		b, err := build(withJob(ctx, job{in, later}))
		if err == nil && !b.passing {
			in.made.Put(key, product{b, r.from, r.to}, int64(cap(b.bytes))+b.plan.weight()+madeEntryBytes)
		}
		return b, err
	}, func(b body, err error) {
		switch {
		case errors.Is(err, errAbandoned) && hasLeft(later):
			later.Reply(web.Cancelled)
		case errors.Is(err, errAbandoned): // by another viewer
			reply(later, c.made(in, r, later, build, respond))
		case err != nil:
			c.origin.fail(later, err)
		default:
			reply(later, respond(&b))
		}
	})
	return web.Later
}
