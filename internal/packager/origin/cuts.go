package origin

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"lockstep/internal/media/cenc"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/packager/segments"
	"lockstep/internal/packager/web"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
)

// An output with `breaks: split` has segments of its own, in manifest.CutFolder. They are made from the clear ones, and encrypted last.

// parseCut reads a name in that folder, without its suffix. The request is for the last slot that it needs.
func (q *request) parseCut(ch *config.Channel, text []byte) *web.Response {
	name, ok := manifest.ParseCutName(text)
	if !ok || !q.output.Split || q.inParts || q.firstFrame || q.standIn != noStandIn {
		return &noPath
	}
	first, last := name.Slots(&ch.Tracks[q.track].Grid)
	if first < ch.First || last > first+1 || name.InBreak && (name.Like < ch.First || name.Like > first) {
		return &noName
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
	track := &s.Channel.Tracks[q.track]
	first, _ := name.Slots(&track.Grid)
	l := s.listing(q)
	l.Parts = nil
	if l.Rows, err = c.rowsAt(ctx, s, first, q.slot+1); err == nil && name.InBreak && name.Like < first {
		l.Earlier, err = c.origin.past.history.rows(ctx, c, s, name.Like, name.Like+1)
	}
	if err == nil {
		l.Inits, err = c.initsOf(ctx, s, slices.Concat(l.Earlier, l.Rows))
	}
	if err != nil {
		return b, err
	}
	cutting, listed := l.Cutting(int(q.track), name)
	switch {
	case !listed:
		return body{passing: true}, nil
	case cutting.IsWhole:
		return wholeSegment, nil
	case track.Kind == config.Text:
		return c.cutText(s, q, first, cutting)
	}
	init := l.Inits.Of(int(q.track), l.Rows[0].Tracks[q.track].Value)
	var media []byte
	if cutting.IsSlate {
		slate := manifest.SlateLike(s.Channel, int(q.track), l.Inits.Of(int(q.track), cutting.Like.Tracks[q.track].Value))
		media, init = slate.Segment(first), slate.Init()
	} else {
		media, err = c.cutMedia(s, q, first, cutting, init, name.InBreak)
	}
	if err != nil || !s.Channel.Encrypts(int(q.track)) {
		return newBody(media), err
	}
	key, err := c.contentKey(ctx, s, int(q.track), cutting.Like.RecordName())
	if err == nil {
		media, err = cenc.Order{EntriesFirst: true}.Segment(media, init, key)
	}
	return newBody(media), err
}

// cutMedia cuts pictures or sound out of the slots from first on. In a break's Period, pictures may follow those of another init segment.
func (c *channel) cutMedia(s *state, q *request, first timeline.Slot, cutting manifest.Cutting, init []byte, inBreak bool) ([]byte, error) {
	parsed, err := cmaf.ParseInit(init)
	media := cmaf.AppendSegmentType(nil)
	for n := first; n <= q.slot && err == nil; n++ {
		var whole []byte
		if whole, err = c.clearSegment(s, q.track, n); err == nil {
			media, err = cmaf.AppendCut(media, whole, parsed, cutting.From, cutting.To)
		}
	}
	if err == nil && inBreak && parsed.Kind == cmaf.Video {
		return cmaf.SelfDescribing(media, parsed)
	}
	return media, err
}

func (c *channel) cutText(s *state, q *request, first timeline.Slot, cutting manifest.Cutting) (body, error) {
	subtitles := manifest.Subtitles(&s.Channel.Tracks[q.track])
	var slots []byte
	for n := first; n <= q.slot; n++ {
		whole := subtitles.Segment(n, nil)
		if q.visibility != hidden {
			var err error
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

// heldBack returns the state as a split output's playlists have it. They list a slot that has a cut only with the next.
func (s *state) heldBack(q *request) *state {
	if !s.listed() || s.ended() || s.Edge+1 != end(s.Rows) || s.Rows[len(s.Rows)-1].Cues().IsZero() {
		return s
	}
	own := s.documentsOf(q.output)
	own.cutOnce.Do(func() { own.awaitsNext = s.listing(q).AwaitsNext() })
	if !own.awaitsNext {
		return s
	}
	held := *s
	if held.Edge--; held.Edge < first(s.Rows) {
		held.Rows, held.documents = nil, new(documents)
	}
	return &held
}

// gatherLater fills in the row after a listing's, which a playlist needs to cut its last slot.
func (c *channel) gatherLater(ctx context.Context, s *state, q *request, l *manifest.Listing) (err error) {
	to := end(l.Rows)
	if q.kind != media || !l.Split || l.Form == manifest.Recording || to >= end(s.Rows) {
		return nil
	}
	if l.Later, err = c.origin.past.history.rows(ctx, c, s, to, to+1); err == nil {
		l.Inits, err = c.initsOf(ctx, s, slices.Concat(l.Earlier, l.Rows, l.Later))
	}
	return err
}

// gatherBreakStart adds to a listing's first rows those back to the start of the breaks that run into them, since each is one Period.
// It goes back no further than oldest.
func (c *channel) gatherBreakStart(ctx context.Context, s *state, oldest timeline.Slot, l *manifest.Listing) error {
	running := slices.DeleteFunc(cue.Unpack(l.Rows[0].Cues()), func(b cue.Break) bool { return !b.Interrupts() })
	for {
		from := first(l.Rows)
		for _, b := range cue.Unpack(l.Rows[0].Cues()) {
			if slices.ContainsFunc(running, b.Is) {
				from = min(from, s.Channel.Segment.Into(b.Opens)-1) // the slot before may have it too, from an earlier start
			}
		}
		if from = max(from, oldest, s.Channel.First); from >= first(l.Rows) {
			return nil
		}
		if err := c.gather(ctx, s, from, end(l.Rows), l); err != nil {
			return err
		}
	}
}
