package origin

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"lockstep/internal/packager/segments"
	"lockstep/internal/packager/web"
	"lockstep/internal/plan/config"
)

// assembled answers for a segment of parts in which some may be stand-ins: one of subtitles, or one with the slate. It joins
// the answers for the parts, so a player that takes the segment gets what one that took its parts did.
func (c *channel) assembled(s *state, q request, live bool, later web.Replier) web.Response {
	ref := segments.Ref{Channel: s.Channel, Track: int(q.track), Slot: q.slot}
	track := &s.Channel.Tracks[q.track]
	r := recipe{channel: s.Channel, kind: segment, track: q.track, from: q.slot, slate: true, visibility: q.visibility}
	return c.made(c.laneFor(s, &q), r, later, func(ctx context.Context) (body, error) {
		return c.assemble(ctx, s.parts, q)
	}, func(b *body) web.Response {
		switch {
		case track.Kind == config.Text:
			return textResponse(ref, &segments.Segment{Bytes: b.bytes}, q.asTextFile)
		case b.bytes == nil:
			return noGap
		}
		return ranked(slateResponse(track, b), live)
	})
}

// assemble returns no bytes for pictures or sound of which no part is a slate.
func (c *channel) assemble(ctx context.Context, parts *state, whole request) (body, error) {
	from, isText := parts.Channel.Slots(whole.slot), parts.Channel.Tracks[whole.track].Kind == config.Text
	rows, err := c.rowsAt(ctx, parts, from, from+parts.Channel.Parts)
	if err != nil {
		return body{}, err
	}
	var asked []request
	anySlate := false
	choices := column(nil, rows, int(whole.track))
	for i, choice := range choices {
		q := request{output: whole.output, kind: segment, track: whole.track, slot: from + int64(i), visibility: whole.visibility, inParts: true}
		if whole.visibility == hidden || choice.IsGap() && !isText {
			q.standIn, anySlate = slate, true
		}
		asked = append(asked, q)
	}
	if !anySlate && !isText {
		return body{}, nil
	}
	if isText { // a cut of subtitles waits for this, and they are small
		return c.joinAnswers(parts, asked)
	}
	var b body
	err = laneOf(ctx).media.take(ctx, bytesOf(choices...), func() (err error) {
		b, err = c.joinAnswers(parts, asked)
		return err
	})
	return b, err
}

func (c *channel) joinAnswers(parts *state, asked []request) (body, error) {
	var bodies [][]byte
	passing := false
	for _, q := range asked {
		answer := make(awaited, 1)
		reply(answer, c.mediaSegment(parts, &q, answer))
		part := <-answer
		if part.Status != http.StatusOK {
			return body{}, errors.New(string(part.Body))
		}
		bodies, passing = append(bodies, part.Body), passing || part.CacheControl != forever
	}
	b := newBody(slices.Concat(bodies...))
	b.passing = passing
	return b, nil
}

// awaited takes an answer that the origin has asked of itself.
type awaited chan web.Response

// Reply implements web.Replier.
func (a awaited) Reply(response web.Response) { a <- response }
