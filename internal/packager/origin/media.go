package origin

import (
	"context"
	"net/http"

	"lockstep/internal/config"
	"lockstep/internal/manifest"
	"lockstep/internal/packager/segments"
	"lockstep/internal/packager/web"
)

// liveSlots is how far behind the edge a read still counts as live, if the window reaches so far.
const liveSlots = 32

var gap = func() web.Response {
	r := web.Text(http.StatusGone, "this slot is a gap")
	r.CacheControl = forever
	return r
}()

var missing = newBody([]byte(manifest.MissingContent))

func mediaResponse(track *config.Track, b body) web.Response {
	contentType := "video/mp4"
	if track.Kind == config.Audio {
		contentType = "audio/mp4"
	}
	return web.Response{Status: http.StatusOK, Type: contentType, CacheControl: forever, ETag: b.etag, Body: b.bytes}
}

func (c *channel) initSegment(s *state, q *request, later web.Replier) web.Response {
	ch, track := s.Channel, int(q.track)
	switch {
	case q.standIn != noStandIn:
		return mediaResponse(&ch.Tracks[track], newBody(manifest.SlateInit(ch, track)))
	case s.hasInits():
		return mediaResponse(&ch.Tracks[track], newBody(s.Inits[track]))
	}
	return c.made(recipe{kind: initSegment, track: q.track}, later, func(ctx context.Context) (body, error) {
		init, err := c.origin.options.Core.ArchivedInit(ctx, ch, track)
		return newBody(init), err
	}, func(b *body) web.Response { return mediaResponse(&ch.Tracks[track], *b) })
}

// mediaSegment answers for a slot at or behind the edge.
func (c *channel) mediaSegment(s *state, q *request, later web.Replier) web.Response {
	shelf := c.origin.options.Shelf
	ref := segments.Ref{Channel: s.Channel, Track: int(q.track), Slot: q.slot}
	behind := s.Edge - q.slot
	live := s.listed() && behind < min(int64(len(s.Rows)), liveSlots)
	if !live && q.busy {
		return c.origin.shed(later)
	}
	wanted := q.standIn
	if found := shelf.Cached(ref, live); found != nil {
		return c.segmentResponse(ref, found, wanted, live, later)
	}
	done := func(found *segments.Segment, err error) {
		if err != nil {
			c.origin.fail(later, err)
		} else if response := c.segmentResponse(ref, found, wanted, live, later); !response.IsLater() {
			later.Reply(response)
		}
	}
	if live {
		shelf.Live(ref, s.Rows[int64(len(s.Rows))-1-behind].Tracks[q.track], done)
	} else {
		shelf.Rewind(ref, done)
	}
	return web.Later
}

// segmentResponse serves media under a segment's URL, and a stand-in only for a gap.
func (c *channel) segmentResponse(ref segments.Ref, found *segments.Segment, wanted standIn, live bool, later web.Replier) web.Response {
	track := &ref.Channel.Tracks[ref.Track]
	switch {
	case !found.IsGap() && wanted != noStandIn:
		return noGap
	case wanted == missingContent:
		return mediaResponse(track, missing)
	case wanted == slate:
		return c.made(recipe{kind: segment, track: int32(ref.Track), from: ref.Slot}, later,
			func(context.Context) (body, error) {
				return newBody(manifest.Slate(ref.Channel, ref.Track, ref.Slot)), nil
			},
			func(b *body) web.Response { return mediaResponse(track, *b) })
	case found.IsGap():
		return gap
	}
	response := mediaResponse(track, body{found.Bytes, found.ETag})
	response.File, response.Low = found.Mirror(), !live
	return response
}
