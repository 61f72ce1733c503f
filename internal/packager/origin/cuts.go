package origin

import (
	"context"
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/packager/segments"
	"lockstep/internal/packager/web"
	"lockstep/internal/plan/config"
)

// An output with `breaks: split` has segments of its own, in manifest.CutFolder. They are made from the clear ones, and encrypted last.

// parseCut reads a name in that folder, without its suffix. The request is for the last slot that it needs. HLS lists a segment as soon as
// its last part is decided, so its names count in the slots of stored.
func (q *request) parseCut(ch, stored *config.Channel, text []byte) *web.Response {
	name, ok := manifest.ParseCutName(text)
	if !ok || !q.output.Split || q.inParts && name.To != 0 || q.firstFrame || q.standIn != noStandIn {
		return &noPath
	}
	first, last := name.Slots(&ch.Tracks[q.track].Grid)
	like := first
	if name.HasLike {
		like = name.Like
	}
	if like < ch.First || like > first || name.To != 0 && last > like+1 {
		return &noName
	}
	if name.To != 0 {
		name.Like, name.HasLike, q.inParts = stored.Slots(like), true, stored.HasParts()
		_, last = name.Slots(&stored.Tracks[q.track].Grid)
	}
	q.kind, q.slot, q.cut = segment, last, &name
	return nil
}

// firstSlot returns the first that a request for a segment has media of.
func (q *request) firstSlot(ch *config.Channel) timeline.Slot {
	if q.cut == nil {
		return q.slot
	}
	first, _ := q.cut.Slots(&ch.Tracks[q.track].Grid)
	return first
}

// cutSegment is mediaSegment for such a name. It finds what the name stands for, and then makes that.
func (c *channel) cutSegment(s *state, q request, live bool, later web.Replier) web.Response {
	name, track, in := *q.cut, &s.Channel.Tracks[q.track], c.laneFor(s, &q)
	q.cut = nil
	if live && name == (manifest.CutName{From: track.Grid.Name(q.slot)}) && s.isPlain(&q) {
		return c.mediaSegment(s, &q, later)
	}
	respond := func(b *body) web.Response {
		if track.Kind == config.Text {
			return textResponse(segments.Ref{Channel: s.Channel, Track: int(q.track), Slot: q.slot}, &segments.Segment{Bytes: b.bytes}, q.asTextFile)
		}
		return ranked(mediaResponse(track, *b), live)
	}
	r := recipe{channel: s.Channel, kind: segment, track: q.track, cut: name, to: q.slot + 1, checksFor: q.output} // to tells the name 0 from onceChecked's recipe
	return c.made(in, r, later, func(ctx context.Context) (body, error) {
		plan, err := c.planCut(ctx, s, &q, name)
		return body{plan: plan, passing: plan == nil}, err
	}, func(b *body) web.Response {
		plan, whole := b.plan, q
		switch {
		case plan == nil:
			return noName
		case plan.IsWhole:
			return c.mediaSegment(s, &whole, later)
		}
		r := recipe{channel: s.Channel, kind: segment, track: q.track, cutMedia: plan.name, checksFor: q.output}
		return c.made(in, r, later, func(ctx context.Context) (body, error) { return c.makeCut(ctx, s, q.track, plan) }, respond)
	})
}

// isPlain reports whether a slot of the live window has no break and no gap, and its track is presented on time, as nearly all are.
func (s *state) isPlain(q *request) bool {
	row := s.Rows[search(s.Rows, q.slot)]
	return row.Cues().IsZero() && !row.HasGap() && (!s.Channel.External || s.lateness(q) == 0)
}

// planCut returns nil for a name that no manifest lists.
func (c *channel) planCut(ctx context.Context, s *state, q *request, name manifest.CutName) (_ *cutPlan, err error) {
	ch, track := s.Channel, &s.Channel.Tracks[q.track]
	first, _ := name.Slots(&track.Grid)
	l := s.listing(q)
	l.Parts = nil
	if l.Rows, err = c.rowsAt(ctx, s, ch.SegmentStart(first), q.slot+1); err == nil && name.HasLike && name.Like < ch.SegmentStart(first) {
		l.Earlier, err = c.origin.past.history.rows(ctx, c, s, ch.SegmentStart(name.Like), name.Like+1)
	}
	if err == nil {
		l.Inits, err = c.initsOf(ctx, s, slices.Concat(l.Earlier, l.Rows))
	}
	if err != nil {
		return nil, err
	}
	cutting, listed := l.Cutting(int(q.track), name)
	if listed && name.To != 0 && cutting.CrossesKeys {
		listed, err = c.mayShareKey(ctx, s, q, name)
	}
	if !listed || err != nil {
		return nil, err
	}
	return newCutPlan(&l, int(q.track), name, cutting), nil
}

// mayShareKey reports whether a playlist lists a name that crosses keys. It reads no further back than it must, since the slots
// before a playlist's may be undecided or gone.
func (c *channel) mayShareKey(ctx context.Context, s *state, q *request, name manifest.CutName) (may bool, err error) {
	ch, n := s.Channel, s.Channel.SegmentOf(q.slot)
	for from := n - 1; !may && err == nil && from >= max(n-manifest.LookBack, ch.SegmentOf(ch.First)); from-- {
		l := s.listing(q)
		l.Parts = nil
		if l.Rows, err = c.origin.past.history.rows(ctx, c, s, max(ch.Slots(from), ch.First), q.slot+1); err == nil {
			l.Inits, err = c.initsOf(ctx, s, l.Rows)
		}
		may = err == nil && l.Joins(int(q.track), n, name.From)
	}
	return may, err
}
