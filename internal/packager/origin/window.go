package origin

import (
	"cmp"
	"context"
	"sync/atomic"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/packager/web"
	"lockstep/internal/plan/config"
)

// hasOwnWindow reports whether q, if it asks for a live manifest, is answered by ownWindow. An MPD of parts is only for those who
// stay at the edge, so it always has the cluster's window, but older rows may still say where its first Period starts.
func (q *request) hasOwnWindow() bool {
	return q.output.HasOwnWindow() && (q.kind != mpd || !q.inParts || q.output.Split)
}

// maxWindowBody is the largest manifest of an own window that a slot's documents keep. Nothing bounds their memory
// but the number of tracks, so longer ones are only in the cache of made bodies.
const maxWindowBody = 16 << 10

// edgeSlack is by how many segments the agreed edge may trail the clock before retention overtakes a window. Promise 5 allows four.
const edgeSlack = 6

// windowBody is a manifest of an own window, with what it depends on that can change while a slot's documents last.
type windowBody struct {
	body
	recipe recipe
}

// ownWindow answers with a live manifest of an output that has its own window or a delay. The rows come folded, from the channel's
// history, so a delta update costs by the gaps and cues in the window and not by its length.
func (c *channel) ownWindow(s *state, q *request, later web.Replier) web.Response {
	whole := cmp.Or(s.joined, s) // the state in segments
	window := c.windowReach(whole, q, whole.Edge+1)
	r := c.recipeFor(s, q)
	r.form, r.from, r.to, r.ended, r.skip, r.finalMPD = manifest.Live, window.from, s.Edge+1, s.ended(), q.skip, q.finalMPD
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
	return c.makeWindow(s, *q, r, takedowns, window, place, later)
}

// makeWindow is ownWindow for a manifest that is not in its place yet.
func (c *channel) makeWindow(s *state, q request, r recipe, takedowns config.Takedowns, window reach, place *atomic.Pointer[windowBody], later web.Replier) web.Response {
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
			gather := c.gatherWindow
			if q.isBookmarked() {
				l, gather = s.listing(&q), c.gatherBookmarked
			}
			l.Form, l.Ended = r.form, r.ended
			if err := gather(ctx, s, &q, window, &l); err != nil {
				return body{}, err
			}
			if manifest.Corrected(l.Rows, l.Inits) {
				l.Takedowns = takedowns
			}
			if q.kind == mpd && len(l.Remaining(first(l.Rows), end(l.Rows))) == 0 { // it would have no Period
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

// gatherWindow fills in the rows of an own window.
func (c *channel) gatherWindow(ctx context.Context, s *state, q *request, window reach, l *manifest.Listing) error {
	s = cmp.Or(s.joined, s)
	if l.PeriodEvery = window.every; !q.inParts && (!q.thumbnail || s.delay > 0) {
		l.Parts = nil
	}
	if err := c.gather(ctx, s, window.readFrom, s.Edge+1, l); err != nil {
		return err
	}
	if l.Split && q.kind == mpd {
		if err := c.gatherBreakStart(ctx, s, l, func(from timeline.Slot) (timeline.Slot, error) { return max(from, window.oldest), nil }); err != nil {
			return err
		}
	}
	l.PeriodStart = l.PeriodOf(window.from)
	if l.Split && l.Form == manifest.Live {
		l.Earlier = clip(l.Rows, first(l.Rows), window.from)
	}
	l.Rows = clip(l.Rows, window.from, s.Edge+1)
	return cmp.Or(c.gatherStored(ctx, s, q, l), c.gatherBefore(ctx, s, q, l))
}

// reach is how far back an output's window goes, in segments.
type reach struct {
	from     timeline.Slot // the first that it lists
	readFrom timeline.Slot // the first whose row tells where its DASH Period starts
	every    timeline.Slot // how often a Period starts, at least
	oldest   timeline.Slot // the first that is sure to be kept
}

// windowReach returns that of an output's window that ends before to. The window gives up what retention takes, a Period at a time,
// but is never shorter than the cluster's on that account.
//
// Packagers hear of each deletion at different moments, so the window goes by what the plan is sure to keep. Deletions overtake
// that only if the edge has stood still.
func (c *channel) windowReach(s *state, q *request, to timeline.Slot) reach {
	ch, cluster := s.Channel, c.origin.roster.cluster.Load()
	usual, every := cluster.Window, manifest.PeriodSlots(ch)
	length := q.output.WindowIn(ch, usual)
	if q.kind == mpd && manifest.Corrected(s.Rows, s.Inits) {
		length = max(length, config.MinWindow) // or it would not list the place to play
	}
	from := max(ch.First, to-min(length, MaxSpan-every))
	stored, _, _ := s.asArchived(from, to)
	oldest := stored.Channel.SegmentFrom(c.origin.options.Core.Oldest(stored.Channel))
	if keeps := cluster.LongestRetention(ch); keeps > 0 && s.newest != nil && s.newest.Version >= outcome.Recorded {
		kept := ch.Segment.Into(keeps) - q.output.DelayIn(ch) - edgeSlack
		every = min(every, max(1, kept-usual)) // so that the first Period's start is kept too
		oldest = max(oldest, ch.HeldBackTo(to-kept))
	}
	if oldest > ch.First && q.kind.isPlaylist() && s.listed() && s.newest.PairsTags() {
		from = max(from, min(oldest+ch.LeadIn(), to-usual))
	}
	if q.output.Split && q.kind.isPlaylist() {
		readFrom := max(ch.First, from-manifest.LookBack)
		if length == usual && s.delay == 0 { // it reads only the live window, so as never to wait for older slots after a pause
			readFrom = first(s.Rows)
			from = max(from, readFrom, to-usual+manifest.LookBack)
		}
		return reach{from, readFrom, every, oldest}
	}
	if readFrom := max(ch.First, from-from%every); readFrom >= oldest {
		return reach{from, readFrom, every, oldest}
	}
	nextPeriod := (oldest + every - 1) / every * every
	from = max(from, min(nextPeriod, to-usual))
	return reach{from, min(from, max(oldest, from-from%every)), every, oldest}
}
