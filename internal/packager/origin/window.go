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
	d := s.documentsOf(q.output).at(q.document())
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
		return c.made(c.origin.past.windows, r, later, func(ctx context.Context) (body, error) {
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
			return c.renderInTurn(ctx, &q, r, l)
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
	if l.PeriodEvery, l.BreakEvery = window.every, window.breakEvery; !q.inParts && (!q.thumbnail || s.delay > 0) {
		l.Parts = nil
	}
	if err := c.gather(ctx, s, window.readFrom, s.Edge+1, l); err != nil {
		return err
	}
	if l.Split && q.kind == mpd {
		lacksStart := false
		err := c.gatherBreakStart(ctx, s, l, func(from timeline.Slot) (timeline.Slot, error) {
			lacksStart = lacksStart || from < window.oldest
			return max(from, window.oldest), nil
		})
		if err != nil {
			return err
		}
		if lacksStart && l.Form == manifest.Live && s.newest.Accounted() { // a Period goes whole once retention may have its start
			window.from = max(window.from, min(l.SettledFrom(), window.latest))
		}
	}
	l.PeriodStart = s.periodStart(q, l, window)
	if l.Split && l.Form == manifest.Live {
		l.Earlier = clip(l.Rows, first(l.Rows), window.from)
	}
	l.Rows = clip(l.Rows, window.from, s.Edge+1)
	return cmp.Or(c.gatherStored(ctx, s, q, l), c.gatherBefore(ctx, s, q, l))
}

// periodStart returns where the Period of an own window's first slot starts. If the edge has stood still while retention took the
// rows that tell, the stores' bookmark may still show that nothing has started one since the last multiple of every.
func (s *state) periodStart(q *request, l *manifest.Listing, window reach) timeline.Slot {
	mark := max(s.Channel.First, window.from-window.from%window.every)
	if q.kind != mpd || first(l.Rows) <= mark || !s.PeriodKnown || window.from > first(s.Rows) || s.listing(q).PeriodStart > mark {
		return l.PeriodOf(window.from)
	}
	return mark
}

// reach is how far back an output's window goes, in segments.
type reach struct {
	from       timeline.Slot // the first that it lists
	latest     timeline.Slot // how far retention may move that: the start of the cluster's window
	readFrom   timeline.Slot // the first whose row tells where its DASH Period starts
	every      timeline.Slot // how often a Period starts, at least
	breakEvery timeline.Slot // the same within a break, on an output that splits; 0 if nothing is ever deleted
	oldest     timeline.Slot // the first that is sure to be kept
}

// windowReach returns that of an output's window that ends before to. The window gives up what retention takes, a Period at a time,
// but is never shorter than the cluster's on that account.
//
// Packagers hear of each deletion at different moments, so the window goes by what the plan is sure to keep. Deletions overtake
// that only if the edge has stood still.
func (c *channel) windowReach(s *state, q *request, to timeline.Slot) reach {
	ch, cluster := s.Channel, c.origin.roster.cluster.Load()
	usual := cluster.Window
	w := reach{latest: to - usual, every: manifest.PeriodSlots(ch)}
	length := q.output.WindowIn(ch, usual)
	if q.kind == mpd && manifest.Corrected(s.Rows, s.Inits) {
		length = max(length, config.MinWindow) // or it would not list the place to play
	}
	w.from = max(ch.First, to-min(length, MaxSpan-w.every))
	stored, _, _ := s.asArchived(w.from, to)
	w.oldest = stored.Channel.SegmentFrom(c.origin.options.Core.Oldest(stored.Channel))
	if keeps := cluster.LongestRetention(ch); keeps > 0 && s.newest != nil && s.newest.Version >= outcome.Recorded {
		kept := ch.Segment.Into(keeps) - q.output.DelayIn(ch) - edgeSlack
		w.breakEvery = max(1, kept-usual) // so that the first Period's start is kept too
		w.every = min(w.every, w.breakEvery)
		w.oldest = max(w.oldest, ch.HeldBackTo(to-kept))
	}
	if w.oldest > ch.First && q.kind.isPlaylist() && s.listed() && s.newest.PairsTags() {
		unlisted := ch.LeadIn()
		if q.output.Split && s.newest.Accounted() {
			unlisted = max(unlisted, manifest.LookBack)
		}
		w.from = max(w.from, min(w.oldest+unlisted, w.latest))
	}
	if q.output.Split && q.kind.isPlaylist() {
		w.readFrom = max(ch.First, w.from-manifest.LookBack)
		if length == usual && s.delay == 0 { // it reads only the live window, so as never to wait for older slots after a pause
			w.readFrom = first(s.Rows)
			w.from = max(w.from, w.readFrom, w.latest+manifest.LookBack)
		}
		return w
	}
	if w.readFrom = max(ch.First, w.from-w.from%w.every); w.readFrom >= w.oldest {
		return w
	}
	nextPeriod := (w.oldest + w.every - 1) / w.every * w.every
	w.from = max(w.from, min(nextPeriod, w.latest))
	w.readFrom = min(w.from, max(w.oldest, w.from-w.from%w.every))
	return w
}
