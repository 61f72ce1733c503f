package origin

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"lockstep/internal/media/cenc"
	"lockstep/internal/media/cmaf"
	slates "lockstep/internal/media/slate"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/plan/config"
)

// cutPlan is all that a cut segment is made from, but for its slots' media and its key.
type cutPlan struct {
	manifest.Cutting
	name    cutMediaName
	first   timeline.Slot
	sources []cutSource // for each slot
}

// cutSource has the init segment of a slot's media, or for a gap the one that its slate is like.
type cutSource struct {
	init    []byte
	picture slates.Picture
	inParts bool // the slate is made of its parts' slates, since a picture is coded for no more frames than a part has
}

// cutMediaName tells apart the bytes of a track's cuts on one output. Each rewind into a break has its own names for
// the break's segments, and nearly all of those stand for the same bytes.
type cutMediaName struct {
	from, to       int64
	format         outcome.Digest
	key            cenc.Label
	selfDescribing bool
}

func newCutPlan(l *manifest.Listing, track int, name manifest.CutName, cutting manifest.Cutting) *cutPlan {
	p := &cutPlan{Cutting: cutting, name: cutMediaName{from: cutting.From, to: cutting.To, format: cutting.Format, selfDescribing: name.HasLike}}
	if key := manifest.DecodedRecord(cutting.Record.Digest, l.Inits[cutting.Record]).Key(&l.Channel.Tracks[track]); key != nil {
		p.name.key = cenc.Label{ID: key.ID, IV: key.IV}
	}
	p.first, _ = name.Slots(&l.Channel.Tracks[track].Grid)
	for i, choice := range cutting.Choices {
		source := cutSource{init: l.Inits.Of(track, choice.Value)}
		if choice.IsGap() {
			record := l.RecordAt(p.first + int64(i))
			inParts := l.Channel.OfParts && record.SlatePicture != "" && record.Accounted()
			source = cutSource{l.Inits[outcome.InitName{Track: track, Digest: cutting.Format}], record.SlatePicture, inParts}
		}
		p.sources = append(p.sources, source)
	}
	return p
}

// weight returns the bytes that a plan, which may be nil, keeps alive at most.
func (p *cutPlan) weight() (bytes int64) {
	if p == nil {
		return 0
	}
	for _, source := range p.sources {
		bytes += int64(madeEntryBytes + len(source.init) + len(source.picture))
	}
	return bytes
}

// makeCut holds its slots' media within its lane's room, and copies them only while it has a processor.
func (c *channel) makeCut(ctx context.Context, s *state, track int32, plan *cutPlan) (b body, err error) {
	ch, in := s.Channel, laneOf(ctx)
	if ch.Tracks[track].Kind == config.Text {
		return c.cutText(s, track, plan)
	}
	var key cenc.Key
	if ch.Encrypts(int(track)) {
		if key, err = c.contentKey(ctx, s, int(track), plan.Record); err != nil {
			return b, err
		}
	}
	err = in.media.take(ctx, bytesOf(plan.Choices...), func() (err error) {
		media := make([][]byte, len(plan.Choices))
		for i, choice := range plan.Choices {
			if choice.IsGap() {
				continue
			}
			if media[i], err = c.clearSegment(s, track, plan.first+int64(i)); err != nil {
				return err
			}
		}
		return in.processors.take(ctx, 1, func() (err error) {
			b, err = plan.join(s, int(track), media, key)
			return err
		})
	})
	return b, err
}

// join cuts and encrypts each slot's media, or the slate for a gap.
func (p *cutPlan) join(s *state, track int, slots [][]byte, key cenc.Key) (_ body, err error) {
	pieces := [][]byte{cmaf.AppendSegmentType(nil)}
	if slices.ContainsFunc(p.Choices, outcome.Choice.IsGap) {
		pieces[0] = cmaf.AppendSegmentType(nil, "slat")
	}
	for i, media := range slots {
		init := p.sources[i].init
		if p.Choices[i].IsGap() {
			media, init = p.sources[i].slate(s, track, p.first+int64(i))
		}
		if media, err = cutMedia(media, init, p.Cutting, p.name.selfDescribing); err == nil && s.Channel.Encrypts(track) {
			media, err = cenc.Order{EntriesFirst: true}.Segment(media, init, key)
		}
		if err != nil {
			return body{}, err
		}
		pieces = append(pieces, media)
	}
	return newBody(slices.Concat(pieces...)), nil
}

// slate returns that of slot n, and its init segment.
func (source cutSource) slate(s *state, track int, n timeline.Slot) (media, init []byte) {
	ch, from, to := s.Channel, n, n+1
	if source.inParts {
		ch = s.parts.Channel
		from, to = ch.Slots(n), ch.Slots(n+1)
	}
	slate := manifest.SlateLike(ch, track, source.init).Showing(source.picture)
	for k := from; k < to; k++ {
		media = append(media, slate.Segment(k)...)
	}
	return media, slate.Init()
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

func (c *channel) cutText(s *state, track int32, plan *cutPlan) (_ body, err error) {
	subtitles := manifest.Subtitles(&s.Channel.Tracks[track])
	var slots []byte
	for i, choice := range plan.Choices {
		n := plan.first + int64(i)
		whole := subtitles.Segment(n, nil)
		if !choice.Marks.Has(outcome.Hidden | outcome.Absent) {
			if whole, err = c.clearSegment(s, track, n); err != nil {
				return body{}, err
			}
		}
		slots = append(slots, whole...)
	}
	cut, err := subtitles.Cut(plan.first, slots, plan.From, plan.To)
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
