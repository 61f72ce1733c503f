package origin

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"os/exec"
	"time"

	"lockstep/internal/base/flight"
	"lockstep/internal/media/thumbnail"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/packager/web"
	"lockstep/internal/plan/config"
)

// A request for a thumbnail is one for its segment, and so is held, delayed, expired and taken down with that. It is made when it is first asked for.

var (
	noThumbnail = web.Text(http.StatusNotFound, "the channel had no thumbnails then, or this output lacks the track")
	noDecoder   = web.Text(http.StatusServiceUnavailable, "this packager has no ffmpeg, which thumbnails need")
)

// thumbnailJobs returns the pools for one channel's. Any slot that is kept can be asked for, far faster than it can be decoded. So a flood must
// take no job from segments, and only a few of a channel's may hold media or stand in line for a decoder.
func (p *past) thumbnailJobs() map[*lane]*jobs {
	pools := map[*lane]*jobs{}
	for _, in := range []*lane{p.windows, p.live, p.rewinds} {
		pools[in] = flight.NewPool[recipe, body](p.ctx, flight.Limits{
			Running: max(2, int(in.decoders.size)), Jobs: 64, Callers: 16 << 10, Queued: in.decoders.waits, Timeout: 20 * time.Second,
		})
	}
	return pools
}

// parseThumbnail reads a name in manifest.ThumbnailFolder.
func (q *request) parseThumbnail(ch *config.Channel, file []byte) *web.Response {
	digits, suffixed := bytes.CutSuffix(file, []byte(manifest.ThumbnailSuffix))
	n, numeric := web.Number(digits)
	if !suffixed || !numeric || len(digits) > 1 && digits[0] == '0' || n >= 1<<48 || int64(n) < ch.First {
		return &noPath
	}
	q.kind, q.slot = segment, int64(n)
	return nil
}

// thumbnail is mediaSegment for one.
func (c *channel) thumbnail(s *state, q request, later web.Replier) web.Response {
	r := recipe{channel: s.Channel, kind: segment, track: q.track, from: q.slot, checksFor: q.output, thumbnail: true}
	return c.made(c.laneFor(s, &q), r, later, func(ctx context.Context) (body, error) {
		b, err := c.makeThumbnail(ctx, s.stored(), &q)
		if errors.Is(err, exec.ErrNotFound) {
			return body{passing: true}, nil
		}
		return b, err
	}, func(b *body) web.Response {
		switch {
		case b.passing:
			return noDecoder
		case b.bytes == nil:
			return noThumbnail
		}
		return web.Response{Status: http.StatusOK, Type: "image/jpeg", CacheControl: forever, ETag: b.etag, Body: b.bytes}
	})
}

func (c *channel) makeThumbnail(ctx context.Context, stored *state, q *request) (b body, err error) {
	ch, track, n := stored.Channel, int(q.track), stored.Channel.Slots(q.slot)
	l := stored.listing(q)
	if l.Rows, err = c.rowsAt(ctx, stored, n, n+1); err == nil {
		l.Inits, err = c.initsOf(ctx, stored, l.Rows)
	}
	if err != nil {
		return b, err
	}
	choice, offered := l.Thumbnail(track)
	if !offered {
		return b, nil
	}
	in := laneOf(ctx)
	err = in.stills.take(ctx, bytesOf(choice), func() (err error) {
		var init, media []byte
		if choice.IsGap() {
			like := l.Inits[outcome.InitName{Track: track, Digest: choice.Names.GapInit()}]
			slate := manifest.SlateLike(ch, track, like).Showing(l.RecordAt(n).SlatePicture)
			init, media = slate.Init(), slate.Segment(n)
		} else {
			init = l.Inits.Of(track, choice.Value)
			if media, err = c.clearSegment(stored, q.track, n); err != nil {
				return err
			}
		}
		return in.decoders.take(ctx, 1, func() error {
			picture, err := thumbnail.Of(ctx, init, media, manifest.ThumbnailSize(&ch.Tracks[track]), l.RecordAt(n).Accounted())
			b = newBody(picture)
			return err
		})
	})
	return b, err
}
