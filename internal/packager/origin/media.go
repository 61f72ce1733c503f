package origin

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"lockstep/internal/media/cmaf"
	slates "lockstep/internal/media/slate"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/packager/segments"
	"lockstep/internal/packager/web"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

// liveSlots is how far behind the edge a read still counts as live, if the window reaches so far.
const liveSlots = 32

var gap = func() web.Response {
	r := web.Text(http.StatusGone, "this slot is a gap")
	r.CacheControl = forever
	return r
}()

// ErrNoInit is the error of Core.ArchivedInit for an init segment that no region has.
var ErrNoInit = errors.New("no archive has this init segment")

var missing = newBody([]byte(manifest.MissingContent))

func mediaResponse(track *config.Track, b body) web.Response {
	contentType := "video/mp4"
	switch track.Kind {
	case config.Audio:
		contentType = "audio/mp4"
	case config.Text:
		contentType = "application/mp4"
	default:
	}
	return web.Response{Status: http.StatusOK, Type: contentType, CacheControl: forever, ETag: b.etag, Body: b.bytes}
}

func (c *channel) initSegment(s *state, q *request, later web.Replier) web.Response {
	ch, track := s.Channel, int(q.track)
	switch {
	case q.standIn != noStandIn && !q.init.IsZero():
		return c.slateInit(s, recipe{channel: ch, kind: initSegment, track: q.track, init: q.init, slate: true}, later)
	case q.standIn != noStandIn:
		return c.standIn(s, recipe{kind: initSegment, track: q.track}, later)
	case s.init(q) != nil:
		return initResponse(&ch.Tracks[track], newBody(s.init(q)))
	}
	name := outcome.InitName{Track: track, Digest: q.init}
	return c.made(c.origin.past.rewinds, recipe{channel: ch, kind: initSegment, track: q.track, init: q.init}, later, func(ctx context.Context) (body, error) {
		init, err := c.core(s).ArchivedInit(ctx, ch, name)
		return newBody(init), err
	}, func(b *body) web.Response { return initResponse(&ch.Tracks[track], *b) })
}

// initResponse keeps from viewers the presentation records, which lie among the init segments.
func initResponse(track *config.Track, b body) web.Response {
	if presentation.Is(b.bytes) {
		return noName
	}
	return mediaResponse(track, b)
}

// isLive reports whether a read of slot n, which is at or behind the edge, counts as live.
func (s *state) isLive(n timeline.Slot) bool {
	return s.listed() && s.Edge-n < min(int64(len(s.Rows)), s.Channel.Slots(liveSlots))
}

// mediaSegment answers for a slot at or behind the edge.
func (c *channel) mediaSegment(s *state, q *request, later web.Replier) web.Response {
	if q.firstFrame {
		return c.firstFrame(s, *q, later)
	}
	reader := c.origin.options.Reader
	ref := segments.Ref{Channel: s.Channel, Track: int(q.track), Slot: q.slot}
	age, live := s.Edge-q.slot, s.isLive(q.slot)
	onOffer := age < int64(len(s.Rows)) && s.listed() && !s.closed(c.origin.options.Now)
	if !onOffer && c.isPastRetention(s, q.firstSlot(s.Channel), q.slot+1) {
		return expired
	}
	if !live && q.busy {
		return c.inTurn(s, *q, later)
	}
	if q.thumbnail {
		return c.thumbnail(s, *q, later)
	}
	if q.cut != nil && q.cut.HasLike { // it goes by each slot's record
		return c.cutSegment(s, *q, live, later)
	}
	q.visibility = cmp.Or(q.visibility, s.visibilityInWindow(q))
	isText := s.Channel.Tracks[q.track].Kind == config.Text
	switch {
	case q.visibility == unchecked:
		return c.onceChecked(s, *q, later)
	case q.visibility == filtered:
		return filteredOut
	case q.cut != nil && q.visibility == shown:
		return c.cutSegment(s, *q, live, later)
	case q.visibility == keyless && q.standIn == missingContent:
		return mediaResponse(&s.Channel.Tracks[q.track], missing)
	case q.visibility == keyless:
		q.visibility = hidden
		return c.mediaSegment(s, q, later)
	case q.visibility == hidden && q.standIn != slate:
		return blackedOut
	case q.visibility == shown && q.standIn == slate && (isText || !s.Channel.EverSlate()):
		return c.origin.unknown(noSlate)
	case live && q.delay != 0 && q.delay != s.lateness(q):
		return noName
	case s.parts != nil && (isText || q.standIn == slate):
		return c.assembled(s, *q, live, later)
	case q.visibility == hidden && isText:
		return textResponse(ref, &segments.Segment{}, q.asTextFile)
	case q.visibility == hidden:
		return c.standIn(s, recipe{kind: segment, track: q.track, from: q.slot, visibility: hidden}, later)
	}
	if ref.IsProtected() && !q.isAsRecorded() {
		return c.encryptedSegment(s, q, live, later)
	}
	if !s.isStored(q, live) {
		return c.joint(s, q, live, later)
	}
	if found := reader.Cached(ref, live); found != nil {
		return c.segmentResponse(s, ref, found, q.form, live, later)
	}
	done := c.whenLoaded(s, ref, q.form, live, later)
	if live {
		reader.Live(ref, s.Rows[int64(len(s.Rows))-1-age].Tracks[q.track], done)
	} else {
		reader.Rewind(ref, done)
	}
	return web.Later
}

// whenLoaded returns what answers a request once the reader has its segment.
func (c *channel) whenLoaded(s *state, ref segments.Ref, wanted form, live bool, later web.Replier) func(*segments.Segment, error) {
	return func(found *segments.Segment, err error) {
		if err != nil {
			c.origin.fail(later, err)
		} else {
			reply(later, c.segmentResponse(s, ref, found, wanted, live, later))
		}
	}
}

// segmentResponse serves media under a segment's URL, and a stand-in only for a gap.
func (c *channel) segmentResponse(s *state, ref segments.Ref, found *segments.Segment, wanted form, live bool, later web.Replier) web.Response {
	track := &ref.Channel.Tracks[ref.Track]
	switch {
	case track.Kind == config.Text:
		return textResponse(ref, found, wanted.asTextFile)
	case !found.IsGap() && wanted.standIn != noStandIn:
		return noGap
	case wanted.standIn == missingContent:
		return mediaResponse(track, missing)
	case wanted.standIn == slate:
		return c.standIn(s, recipe{kind: segment, track: int32(ref.Track), from: ref.Slot}, later)
	case found.IsGap():
		return gap
	}
	response := mediaResponse(track, body{bytes: found.Bytes, etag: found.ETag})
	response.File, response.Low = found.Mirror(), !live
	return response
}

// lateness returns the ticks by which a segment of the live window is presented late.
func (s *state) lateness(q *request) int64 {
	row := lastShown(clip(s.Rows, s.Channel.SegmentStart(q.slot), q.slot+1), q.visibility)
	if q.standIn == slate {
		return manifest.SlateDelay(s.Channel, s.Inits, int(q.track), row)
	}
	init, _ := cmaf.ParseInit(s.Inits.Of(int(q.track), row.Tracks[q.track].Value))
	return init.Delay
}

// slateInit responds with the init segment of the slates in one format.
func (c *channel) slateInit(s *state, r recipe, later web.Replier) web.Response {
	_, isNumbered := manifest.SlateNamed(r.channel, int(r.track), r.init)
	live := isNumbered || s.Inits[outcome.InitName{Track: int(r.track), Digest: r.init}] != nil
	return c.made(c.origin.past.forMedia(live), r, later, func(ctx context.Context) (body, error) {
		if named, ok := manifest.SlateNamed(r.channel, int(r.track), r.init); ok {
			return newBody(named.Init()), nil
		}
		like, err := c.namedInit(ctx, s, outcome.InitName{Track: int(r.track), Digest: r.init})
		if errors.Is(err, ErrNoInit) || presentation.Is(like) {
			return body{passing: true}, nil
		} else if err != nil {
			return body{}, err
		}
		return newBody(manifest.SlateLike(r.channel, int(r.track), like).Init()), nil
	}, func(b *body) web.Response {
		if b.passing {
			return noSlate
		}
		return mediaResponse(&r.channel.Tracks[r.track], *b)
	})
}

// decidedSlate returns the slate in the format that was decided with a gap, if any was.
func (c *channel) decidedSlate(ctx context.Context, s *state, track int, n timeline.Slot, v visibility) (_ slates.Track, decided bool, err error) {
	row, err := c.shownRow(ctx, s, n, v)
	if err != nil {
		return slates.Track{}, false, err
	}
	gap := row.Tracks[track]
	if gap.Names.GapInit().IsZero() {
		numbered, decided := manifest.SlateIn(s.Channel, track, gap.Marks.Slate())
		return numbered, decided, nil
	}
	like, err := c.namedInit(ctx, s, outcome.InitName{Track: track, Digest: gap.Names.GapInit()})
	return manifest.SlateLike(s.Channel, track, like), true, err
}

// standIn responds with a slate, or with the init segment of those that name no format. They are like the track's
// first init segment, since an encoder may change the format, and a URL has one body.
func (c *channel) standIn(s *state, r recipe, later web.Replier) web.Response {
	ch, name := s.Channel, outcome.InitName{Track: int(r.track)}
	track := &ch.Tracks[r.track]
	like, other := s.FirstInits[name], manifest.AnyInit(s.Inits, s.Rows, name.Track)
	render := func(ctx context.Context, like []byte) (body, error) {
		if r.kind == initSegment {
			return newBody(manifest.Slate(ch, name.Track, like).Init()), nil
		}
		return c.slateBody(ctx, s, name.Track, manifest.Slate(ch, name.Track, like), r.from)
	}
	r.channel, r.slate = ch, true
	return c.made(c.origin.past.forMedia(r.kind == initSegment || s.isLive(r.from)), r, later, func(ctx context.Context) (body, error) {
		if r.kind == segment && ch.External {
			named, decided, err := c.decidedSlate(ctx, s, name.Track, r.from, r.visibility)
			if err != nil {
				return body{}, err
			}
			if decided {
				return c.slateBody(ctx, s, name.Track, named, r.from)
			}
		}
		if like != nil || !ch.External {
			return render(ctx, like)
		}
		asking, cancel := context.WithTimeout(ctx, expiryLimits.Timeout)
		defer cancel()
		first, unread := c.core(s).ArchivedInit(asking, ch, name)
		if unread != nil {
			first = other
		}
		b, err := render(ctx, first)
		b.passing = unread != nil
		return b, err
	}, func(b *body) web.Response { return slateResponse(track, b) })
}

func slateResponse(track *config.Track, b *body) web.Response {
	response := mediaResponse(track, *b)
	if b.passing {
		response.CacheControl = oneSecond
	}
	return response
}
