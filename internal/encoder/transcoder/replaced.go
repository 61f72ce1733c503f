package transcoder

import (
	"slices"
	"time"

	"lockstep/internal/encoder/tape"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
)

// Voters are asked only about an input's newest time base. So its join lists the pushes that were replaced before they had an anchor,
// and those get theirs with it. From then on they are like any other pushes, and replays make them. See journal/joining-time-bases.md.

// extent is where a stretch's pictures begin, and how long they last.
type extent struct {
	stretch *stretch
	first   timeline.PTS  // the first picture's decode time
	shown   timeline.PTS  // and its presentation time
	cameAt  time.Duration // by the channel's time and the least delayed piece, as the voters would have it
	lasts   time.Duration
}

// extents returns those of the newest stretches that await an anchor, oldest first. The present one is the last. It goes by labels alone, so a restart changes none.
func (rec *recorder) extents() (all []extent) {
	var last timeline.PTS
	var lastCameAt time.Duration
	f := rec.feed
	for _, p := range slices.Backward(append(slices.Clip(rec.pieces), &piece{label: rec.open, stretch: rec.stretch})) {
		if len(p.stretch.anchors) > 0 {
			break
		}
		if p.label.First == tape.None {
			continue
		}
		endedAt := f.channelNow() - f.now.Wall.Sub(p.label.Ended)
		if len(all) == 0 || all[0].stretch != p.stretch {
			all, last, lastCameAt = slices.Insert(all, 0, extent{}), p.label.Last, endedAt
		}
		lastCameAt = min(lastCameAt, endedAt+mpegts.Between(p.label.Last, last))
		lasts := mpegts.Between(p.label.First, last)
		all[0] = extent{p.stretch, p.label.First, p.label.Shown, lastCameAt - lasts, max(lasts, 0) + frameOf(f.grid().Rate)}
		if !f.cfg.CopiesPictures() { // a push that is cut off may show a picture later than its decode times say
			all[0].lasts += leastStepBack
		}
	}
	return all
}

// replaced returns the present stretch's extent, and those of the pushes that can get an anchor with it.
func (rec *recorder) replaced() (present extent, before []extent) {
	all := rec.extents()
	if len(all) == 0 || all[len(all)-1].stretch != rec.stretch {
		return extent{}, nil
	}
	present, before = all[len(all)-1], all[max(len(all)-1-rec.feed.mostReplaced, 0):len(all)-1]
	return present, slices.DeleteFunc(before, func(e extent) bool { return max(rec.feed.channelNow()-e.cameAt, e.lasts) > anchor.WaitsFor })
}

// stateReplaced adds those to the join.
func (f *feed) stateReplaced() {
	present, before := f.recorder.replaced()
	if len(before) == 0 {
		return
	}
	f.join.Replaced = nil
	for _, e := range before {
		came := (present.shown - timeline.PTSOf(present.cameAt-e.cameAt)) & (timeline.PTSWrap - 1)
		f.join.Replaced = append(f.join.Replaced, anchor.Replaced{Shown: e.shown & (timeline.PTSWrap - 1), Came: came, Lasts: e.lasts})
	}
	f.stateJoin(max(f.join.Free, rounding), present.shown)
}

// placeReplaced takes the present time base's first anchor. A push stays in files if it has none that puts it near where it came.
func (f *feed) placeReplaced(next anchor.Anchor) {
	present, before := f.recorder.replaced()
	series, until := next.Series, f.place(present.shown, next)
	moved := until - present.cameAt
	for n, e := range slices.Backward(before) {
		anchors := f.follower.AnchorsBefore(f.which, len(before)-n)
		if len(anchors) == 0 && n >= f.follower.Missed(f.which) {
			anchors = f.anchorsInFirstSlot(e, next, until, series-uint64(len(before)-n))
		}
		if len(anchors) == 0 {
			continue
		}
		start := f.place(e.shown, anchors[0])
		// Moves add up, so each push has had some of the newest one's.
		displaced := start - e.cameAt
		isNear := min(moved, 0)-mostDisplaced(f.cfg) <= displaced && displaced <= max(moved, 0)+mostDisplaced(f.cfg)
		if start+e.lasts > until+2*rounding || !isNear {
			continue // the voters went by another site's list
		}
		// Its last pictures may be in the next one's first slot.
		if last := anchors[len(anchors)-1]; last.Until == next.From {
			anchors[len(anchors)-1].Until = config.Forever
		} else {
			anchors = append(anchors, anchor.Anchor{From: next.From, Until: config.Forever, Offset: last.Offset, Series: last.Series})
		}
		f.recorder.setAnchors(e.stretch, anchors)
		e.stretch.spilled, present.stretch.spilled = true, true
		next, until = anchors[0], start
	}
}

// anchorsInFirstSlot places a push that lies within the next one's first slot, since a decision has only one anchor for a slot. It ends where that one begins.
func (f *feed) anchorsInFirstSlot(e extent, next anchor.Anchor, until time.Duration, series uint64) []anchor.Anchor {
	grid := f.grid()
	start := grid.FrameTime(grid.NearestFrame(until - e.lasts + rounding))
	if start+e.lasts > until+2*rounding {
		start -= frameOf(grid.Rate)
	}
	if start+rounding < max(f.cfg.Segment.Times(next.From), f.join.Free) {
		return nil
	}
	// The voters may have gone by another site's list, and so have recorded no move for it.
	from, to := f.cfg.Segment.Into(e.cameAt), f.cfg.Segment.Into(e.cameAt+e.lasts)
	leaks := func(b config.Blackout) bool {
		return b.From <= to && from < b.To && !f.follower.Moves().Hidden(b, f.cfg).Has(next.From)
	}
	if slices.ContainsFunc(f.cfg.Blackouts, leaks) {
		for _, p := range f.recorder.pieces {
			p.label.Left = p.label.Left || p.stretch == e.stretch
		}
		return nil
	}
	return []anchor.Anchor{{From: next.From, Until: next.From, Offset: (timeline.PTSOf(start) - e.shown) & (timeline.PTSWrap - 1), Series: series}}
}

// mostDisplaced returns how much further than the newest push one that waited with it may have been moved.
func mostDisplaced(cfg *config.Channel) time.Duration { return 2*cfg.SegmentDuration() + leap }

// readReplaced empties the delay line of earlier pushes. Runs that are held go on with those, as they would have if each had had its anchor in time.
func (f *feed) readReplaced() {
	anchors, lastDTS := f.anchors, f.clock.lastDTS
	for len(f.kept.events) > 0 && f.kept.events[0].stretch != f.recorder.stretch {
		s := f.kept.events[0].stretch
		joins := len(f.join.held) > 0 && len(s.anchors) > 0 && s.anchors[0].From <= f.join.last
		for f.anchors = s.anchors; len(f.kept.events) > 0 && f.kept.events[0].stretch == s; {
			e := f.kept.pop()
			if joins && e.unit.Stream == f.video && e.unit.Timed {
				f.clock.lastDTS = e.unit.DTS
				f.setClock()
			}
			f.handle(e, joins)
		}
		f.holdEnd()
		f.leaveTimeBase()
		f.breakOff()
		f.past = kept{}
	}
	f.anchors, f.clock.lastDTS = anchors, lastDTS
}

// awaits reports whether a stretch is to get its anchor with the present one's.
func (rec *recorder) awaits(s *stretch) bool {
	for ; s != nil && len(s.anchors) == 0; s = s.next {
		if s.next != nil && s.next == rec.stretch {
			return len(s.next.anchors) == 0 && rec.feed.conceals()
		}
	}
	return false
}
