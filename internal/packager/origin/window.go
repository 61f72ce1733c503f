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
// stay at the edge, so it always has the cluster's window.
func (q *request) hasOwnWindow() bool {
	return q.output.HasOwnWindow() && (q.kind != mpd || !q.inParts)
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
	r := c.recipeFor(whole, q)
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
			l.Form, l.Ended, l.PeriodEvery = r.form, r.ended, window.every
			if !q.inParts {
				l.Parts = nil
			}
			if err := c.gather(ctx, whole, window.readFrom, to, &l); err != nil {
				return body{}, err
			}
			if l.Split && q.kind == mpd {
				if err := c.gatherBreakStart(ctx, whole, window.oldest, &l); err != nil {
					return body{}, err
				}
			}
			l.PeriodStart = l.PeriodOf(from)
			if l.Split && l.Form == manifest.Live {
				l.Earlier = clip(l.Rows, first(l.Rows), from)
			}
			l.Rows = clip(l.Rows, from, to)
			if err := cmp.Or(c.gatherLater(ctx, whole, &q, &l), c.gatherBefore(ctx, whole, &q, &l)); err != nil {
				return body{}, err
			}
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
		// Its first segment may start in the slot before. The usual window spares that one, so as never to wait for older slots after a pause.
		if length == usual && s.delay == 0 && first(s.Rows) > ch.First {
			from = max(from, first(s.Rows)+1)
		}
		return reach{from, max(ch.First, from-1), every, oldest}
	}
	if readFrom := max(ch.First, from-from%every); readFrom >= oldest {
		return reach{from, readFrom, every, oldest}
	}
	nextPeriod := (oldest + every - 1) / every * every
	from = max(from, min(nextPeriod, to-usual))
	return reach{from, min(from, max(oldest, from-from%every)), every, oldest}
}
