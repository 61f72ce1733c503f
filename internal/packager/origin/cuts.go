package origin

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"lockstep/internal/media/cenc"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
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

// wholeSegment is the body of a name that stands for just a slot's usual segment.
var wholeSegment = body{empty: true}

// cutSegment is mediaSegment for such a name.
func (c *channel) cutSegment(s *state, q request, live bool, later web.Replier) web.Response {
	name, track := *q.cut, &s.Channel.Tracks[q.track]
	q.cut = nil
	if live && name == (manifest.CutName{From: track.Grid.Name(q.slot)}) && s.isPlain(&q) {
		return c.mediaSegment(s, &q, later)
	}
	r := recipe{channel: s.Channel, kind: segment, track: q.track, cut: name, to: q.slot + 1, checksFor: q.output} // to tells the name 0 from onceChecked's recipe
	return c.made(r, later, func(ctx context.Context) (body, error) { return c.makeCut(ctx, s, &q, name) }, func(b *body) web.Response {
		switch whole := q; {
		case b.empty:
			return c.mediaSegment(s, &whole, later)
		case b.bytes == nil:
			return noName
		case track.Kind == config.Text:
			return textResponse(segments.Ref{Channel: s.Channel, Track: int(q.track), Slot: q.slot}, &segments.Segment{Bytes: b.bytes}, q.asTextFile)
		}
		return mediaResponse(track, *b)
	})
}

// isPlain reports whether a slot of the live window has no break and no gap, and its track is presented on time, as nearly all are.
func (s *state) isPlain(q *request) bool {
	row := s.Rows[search(s.Rows, q.slot)]
	return row.Cues().IsZero() && !row.HasGap() && (!s.Channel.External || s.lateness(q) == 0)
}

// makeCut returns no bytes for a name that no manifest lists.
func (c *channel) makeCut(ctx context.Context, s *state, q *request, name manifest.CutName) (b body, err error) {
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
		return b, err
	}
	cutting, listed := l.Cutting(int(q.track), name)
	if listed && name.To != 0 && cutting.CrossesKeys {
		listed, err = c.mayShareKey(ctx, s, q, name)
	}
	switch {
	case err != nil:
		return b, err
	case !listed:
		return body{passing: true}, nil
	case cutting.IsWhole:
		return wholeSegment, nil
	case track.Kind == config.Text:
		return c.cutText(s, q, first, cutting)
	}
	var key cenc.Key
	if ch.Encrypts(int(q.track)) {
		key, err = c.contentKey(ctx, s, int(q.track), cutting.Record)
	}
	joined := cmaf.AppendSegmentType(nil)
	if slices.ContainsFunc(cutting.Choices, outcome.Choice.IsGap) {
		joined = cmaf.AppendSegmentType(nil, "slat")
	}
	for n := first; n <= q.slot && err == nil; n++ {
		var media, init []byte
		if choice := cutting.Choices[n-first]; choice.IsGap() {
			slate := manifest.SlateLike(ch, int(q.track), l.Inits[outcome.InitName{Track: int(q.track), Digest: cutting.Format}])
			media, init = slate.Showing(l.SlatePicture(n)).Segment(n), slate.Init()
		} else {
			init = l.Inits.Of(int(q.track), choice.Value)
			media, err = c.clearSegment(s, q.track, n)
		}
		if err == nil {
			media, err = cutMedia(media, init, cutting, name.HasLike)
		}
		if err == nil && ch.Encrypts(int(q.track)) {
			media, err = cenc.Order{EntriesFirst: true}.Segment(media, init, key)
		}
		joined = append(joined, media...)
	}
	return newBody(joined), err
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

// cutMedia cuts pictures or sound out of one slot's. Pictures that may follow those of another init segment get their own's parameter sets.
func cutMedia(whole, init []byte, cutting manifest.Cutting, mayFollow bool) ([]byte, error) {
	parsed, err := cmaf.ParseInit(init)
	if err != nil {
		return nil, err
	}
	media, err := cmaf.AppendCut(nil, whole, parsed, cutting.From, cutting.To)
	if err != nil || !mayFollow || parsed.Kind != cmaf.Video {
		return media, err
	}
	return cmaf.SelfDescribing(media, parsed)
}

func (c *channel) cutText(s *state, q *request, first timeline.Slot, cutting manifest.Cutting) (_ body, err error) {
	subtitles := manifest.Subtitles(&s.Channel.Tracks[q.track])
	var slots []byte
	for n := first; n <= q.slot; n++ {
		whole := subtitles.Segment(n, nil)
		if choice := cutting.Choices[n-first]; !choice.Marks.Has(outcome.Hidden | outcome.Absent) {
			if whole, err = c.clearSegment(s, q.track, n); err != nil {
				return body{}, err
			}
		}
		slots = append(slots, whole...)
	}
	cut, err := subtitles.Cut(first, slots, cutting.From, cutting.To)
	return newBody(cut), err
}

// clearSegment returns a slot's as it was recorded. It blocks.
func (c *channel) clearSegment(s *state, track int32, n timeline.Slot) ([]byte, error) {
	q, answer := request{output: c.origin.Recordings().output, kind: segment, track: track, slot: n}, make(awaited, 1)
	reply(answer, c.mediaSegment(s, &q, answer))
	whole := <-answer
	if whole.Status != http.StatusOK {
		return nil, errors.New(string(whole.Body))
	}
	return whole.Body, nil
}
