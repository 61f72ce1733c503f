package origin

import (
	"bytes"
	"context"
	"net/http"

	"lockstep/internal/media/cenc"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/packager/web"
	"lockstep/internal/plan/config"
)

// cutIFrameFolder reports whether a file of a track is in its I-frame folder, and returns its name there.
func cutIFrameFolder(track *config.Track, file []byte) (rest []byte, inside bool) {
	rest, inside = bytes.CutPrefix(file, []byte(manifest.IFrameFolder))
	if !inside || track.Kind != config.Video || bytes.HasPrefix(rest, []byte(manifest.GapFolder)) {
		return file, false
	}
	return rest, true
}

// firstFrame answers for an entry of an I-frame playlist. It asks for the whole segment, so that the
// entry is held, refused, expired or gone just when the segment is, and cuts the picture out of the answer.
func (c *channel) firstFrame(s *state, whole request, later web.Replier) web.Response {
	whole.firstFrame = false
	cut := &cutter{c, recipe{channel: s.Channel, kind: segment, track: whole.track, from: whole.slot}, c.laneFor(s, &whole), later}
	return cut.from(c.mediaSegment(s, &whole, cut))
}

// cutter stands between a viewer who wants a first frame and the answer that has its segment.
type cutter struct {
	channel *channel
	recipe  recipe
	lane    *lane
	viewer  web.Replier
}

// Reply implements web.Replier.
func (c *cutter) Reply(whole web.Response) { reply(c.viewer, c.from(whole)) }

func (c *cutter) from(whole web.Response) web.Response {
	if whole.Status != http.StatusOK {
		return whole
	}
	r := c.recipe
	r.query = whole.ETag // a slate's bytes may change once
	g := &r.channel.Tracks[r.track].Grid
	return c.channel.made(c.lane, r, c.viewer, func(context.Context) (body, error) {
		cut := cmaf.FirstFrame
		if r.channel.Protected() {
			cut = cenc.FirstFrame
		}
		frame, err := cut(whole.Body, g.Frames(r.from)*g.FrameTicks)
		return newBody(frame), err
	}, func(b *body) web.Response {
		response := whole
		response.Body, response.ETag, response.File = b.bytes, b.etag, nil
		return response
	})
}
