package origin

import (
	"cmp"
	"context"
	"sync/atomic"

	"lockstep/internal/media/timeline"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/packager/web"
	"lockstep/internal/plan/config"
)

// hasOwnWindow reports whether q, if it asks for a live manifest, is answered by ownWindow. An MPD of parts is only for those who
// stay at the edge, so it always has the cluster's window.
func (q *request) hasOwnWindow() bool {
	return q.output.HasOwnWindow() && (q.kind != mpd || !q.inParts)
}

// maxWindowBody is the largest manifest of an own window that a slot's documents keep. Nothing bounds their memory
// but the number of tracks, so longer ones are only in the cache of made bodies.
const maxWindowBody = 16 << 10

// windowBody is a manifest of an own window, with what it depends on that can change while a slot's documents last.
type windowBody struct {
	body
	recipe recipe
}

// ownWindow answers with a live manifest of an output that has its own window or a delay. The rows come folded, from the channel's
// history, so a delta update costs by the gaps and cues in the window and not by its length.
func (c *channel) ownWindow(s *state, q *request, later web.Replier) web.Response {
	whole := cmp.Or(s.joined, s) // the state in segments
	from, readFrom := c.windowStart(whole, q, whole.Edge+1)
	r := c.recipeFor(whole, q)
	r.form, r.from, r.to, r.ended, r.skip, r.finalMPD = manifest.Live, from, s.Edge+1, s.ended(), q.skip, q.finalMPD
	takedowns := c.takedowns()
	r.takedowns = int32(len(takedowns))
	d := &s.documentsOf(q.output).all[q.document()]
	place := &d.ownPlain
	if q.gzip {
		place = &d.ownGzipped
	}
	kept := place.Load()
	if kept != nil && kept.recipe == r {
		return q.manifest(&kept.body, c.life(s, q))
	}
	return c.makeWindow(s, *q, r, takedowns, readFrom, place, later)
}

// makeWindow is ownWindow for a manifest that is not in its place yet.
func (c *channel) makeWindow(s *state, q request, r recipe, takedowns config.Takedowns, readFrom timeline.Slot, place *atomic.Pointer[windowBody], later web.Replier) web.Response {
	whole := cmp.Or(s.joined, s)
	from, to := r.from, whole.Edge+1
	closed := s.ended() && s.clock(q.output.now).Sub(whole.Channel.Start(to)) > manifest.Depth(whole.Channel, to-from)
	if closed && q.kind == mpd && !q.finalMPD {
		r.form = manifest.Recording
	}
	life := c.life(s, &q)
	answer := func() web.Response {
		return c.made(r, later, func(ctx context.Context) (body, error) {
			l := whole.listing(&q)
			l.Form, l.Ended, l.OwnWindow = r.form, r.ended, true
			if !q.inParts {
				l.Parts = nil
			}
			if err := c.gather(ctx, whole, readFrom, to, &l); err != nil {
				return body{}, err
			}
			l.PeriodStart = l.PeriodOf(from)
			l.Rows = clip(l.Rows, from, to)
			if manifest.Corrected(l.Rows, l.Inits) {
				l.Takedowns = takedowns
			}
			if q.kind == mpd && len(l.Remaining(from, to)) == 0 { // it would have no Period
				return body{}, ErrTakenDown
			}
			return c.renderInTurn(&q, l)
		}, func(b *body) web.Response {
			if !r.ended && cap(b.bytes) <= maxWindowBody {
				place.Store(&windowBody{*b, r})
			}
			return q.manifest(b, life)
		})
	}
	if closed {
		return c.unlessExpired(whole, from, to, later, answer)
	}
	return answer()
}

// windowStart returns the first segment of an output's window that ends before to, and the first whose row tells where its DASH
// Period starts. The window gives up what retention has taken, but is never shorter than the cluster's on that account.
func (c *channel) windowStart(s *state, q *request, to timeline.Slot) (from, readFrom timeline.Slot) {
	ch, usual := s.Channel, c.origin.roster.cluster.Load().Window
	every := manifest.PeriodSlots(ch)
	length := q.output.WindowIn(ch, usual)
	if q.kind == mpd && manifest.Corrected(s.Rows, s.Inits) {
		length = max(length, config.MinWindow) // or it would not list the place to play
	}
	from = max(ch.First, to-min(length, MaxSpan-every))
	readFrom = max(ch.First, from-from%every)
	stored, _, _ := s.asArchived(from, to)
	oldest := stored.Channel.SegmentFrom(c.origin.options.Core.Oldest(stored.Channel))
	if readFrom >= oldest {
		return from, readFrom
	}
	nextPeriod := (oldest + every - 1) / every * every
	from = max(from, min(nextPeriod, to-usual))
	return from, min(from, max(oldest, from-from%every))
}
