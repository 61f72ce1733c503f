package origin

import (
	"context"

	"lockstep/internal/media/timeline"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/packager/web"
)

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
		return c.renderInTurn(ctx, &q, r, l)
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
		return c.made(c.origin.past.rewinds, r, later, build, respond)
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

// shortListing is how many slots a live manifest may list, and still cost so little that it is rendered at once, as those of /live/ are.
const shortListing = 128

// renderInTurn renders a manifest that may be long, once its lane has a processor to spare.
func (c *channel) renderInTurn(ctx context.Context, q *request, r recipe, l manifest.Listing) (b body, err error) {
	if q.kind.isPlaylist() && !l.HasPlaylist(int(q.track)) {
		return b, errNotCarried
	}
	if q.wrapping != nil {
		if err = checkWrapping(q.wrapping, &l); err != nil {
			return b, err
		}
	}
	in := laneOf(ctx)
	render := func() error {
		if q.gzip && q.kind.isPlaylist() && !q.thumbnail && !r.skip && l.HasBlocks() {
			c.origin.Stats.Rendered.Add(1)
			b = newBody(in.blocks.Gzipped(l, int(q.track), q.kind == iFrames, r.ofEntries()))
			return nil
		}
		if b = c.render(q, l); b.empty {
			return errFilteredOut
		}
		if q.gzip {
			b = b.compress()
		}
		return nil
	}
	if l.Form == manifest.Live && end(l.Rows)-first(l.Rows) <= shortListing {
		err = render()
	} else {
		err = in.listings.hold(weightOf(&l), func() error { return in.processors.take(ctx, 1, render) })
	}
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
