package origin

import (
	"context"
	"errors"
	"net/http"

	"lockstep/internal/media/cenc"
	"lockstep/internal/media/cmaf"
	slates "lockstep/internal/media/slate"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/packager/segments"
	"lockstep/internal/packager/web"
	"lockstep/internal/protocol/presentation"
)

// A protected channel's pictures and sound are encrypted last, with the keys in the presentation record of each segment's
// first part. Whatever is missing, be it the record, its keys or this host's wrapping key, the request fails: nothing falls
// back to clear media.

var (
	errNoKey     = errors.New("no key that this packager can use is recorded for the slot")
	errUnwrapped = errors.New("this packager lacks the wrapping key of the channel's keys; try another")

	noFirstKey = web.Text(http.StatusNotFound, "the track's first slot has no key; take an init segment's name from a manifest")
)

// recordedKey returns a track's key in a presentation record.
func (c *channel) recordedKey(ctx context.Context, s *state, track int, name outcome.InitName) (*presentation.Key, error) {
	if name.Digest.IsZero() {
		return nil, errNoKey
	}
	coded, err := c.namedInit(ctx, s, name)
	if err != nil {
		return nil, err
	}
	record := manifest.DecodedRecord(name.Digest, coded)
	key := record.Key(&s.Channel.Tracks[track])
	if key == nil || record.Keys.Layout != presentation.CBCS {
		return nil, errNoKey
	}
	return key, nil
}

// contentKey is recordedKey with the secret.
func (c *channel) contentKey(ctx context.Context, s *state, track int, record outcome.InitName) (cenc.Key, error) {
	key, err := c.recordedKey(ctx, s, track, record)
	if err != nil {
		return cenc.Key{}, err
	}
	if len(key.Wrapped) == 0 {
		return cenc.Key{}, errNoKey
	}
	secret, err := c.origin.options.Wrapping.Unwrap(key)
	if err != nil {
		return cenc.Key{}, errors.Join(errUnwrapped, err)
	}
	return cenc.Key{Label: cenc.Label{ID: key.ID, IV: key.IV}, Secret: secret}, nil
}

// rowsAt returns the rows of a few slots, [from, to).
func (c *channel) rowsAt(ctx context.Context, s *state, from, to timeline.Slot) ([]outcome.Row, error) {
	rows := clip(s.Rows, from, to)
	if covers(rows, from, to, len(s.Channel.Tracks)) {
		return rows, nil
	}
	return readRows(ctx, c.core(s), s.Channel, from, to)
}

// recordAt names the presentation record of the segment that slot n is in.
func (c *channel) recordAt(ctx context.Context, s *state, n timeline.Slot) (outcome.InitName, error) {
	opening := s.Channel.SegmentStart(n)
	rows, err := c.rowsAt(ctx, s, opening, opening+1)
	if err != nil {
		return outcome.InitName{}, err
	}
	return rows[0].RecordName(), nil
}

// Encrypt implements segments.Encrypter.
func (o *Origin) Encrypt(ctx context.Context, p segments.Protected, decided []byte) ([]byte, error) {
	c := o.channel([]byte(p.Channel.Name))
	if c == nil {
		return nil, errNoKey
	}
	s := &state{View: c.state.Load().given()}
	s.Channel = p.Channel
	key, err := c.contentKey(ctx, s, p.Track, p.Record)
	if err != nil {
		return nil, err
	}
	init, err := c.namedInit(ctx, s, outcome.InitName{Track: p.Track, Digest: p.Choice.Init})
	if err != nil {
		return nil, err
	}
	if p.ParameterSets {
		parsed, _ := cmaf.ParseInit(init) // cenc.Segment refuses one that does not parse
		decided, err = cmaf.SelfDescribing(decided, parsed)
		if err != nil {
			return nil, err
		}
	}
	record, err := c.namedInit(ctx, s, p.Record)
	if err != nil {
		return nil, err
	}
	return cenc.Order{EntriesFirst: manifest.DecodedRecord(p.Record.Digest, record).Corrected()}.Segment(decided, init, key)
}

// encryptedSegment is mediaSegment for a track that is encrypted.
func (c *channel) encryptedSegment(s *state, q *request, live bool, later web.Replier) web.Response {
	ref, reader := segments.Ref{Channel: s.Channel, Track: int(q.track), Slot: q.slot}, c.origin.options.Reader
	j, parts := s.jointOf(ref)
	if found := reader.CachedEncrypted(j, live); found != nil {
		return c.segmentResponse(s, ref, found, q.form, live, later)
	}
	trace := func(ctx context.Context) ([]segments.Protected, error) { return c.protectedParts(ctx, parts, j) }
	reader.Encrypted(j, live, c.origin, trace, c.whenLoaded(s, ref, q.form, live, later))
	return web.Later
}

// protectedParts finds what was decided for a Joint's parts.
func (c *channel) protectedParts(ctx context.Context, s *state, j segments.Joint) (parts []segments.Protected, err error) {
	opening := s.Channel.SegmentStart(j.Slot)
	rows, err := c.rowsAt(ctx, s, opening, j.Slot+j.Parts)
	if err != nil {
		return nil, err
	}
	choices := column(nil, rows, j.Track)
	for ref := j.Ref; ref.Slot < j.Slot+j.Parts; ref.Slot++ {
		soFar := choices[:ref.Slot-opening+1]
		parts = append(parts, segments.Protected{
			Decided:       segments.Decided{Ref: ref, Choice: soFar[len(soFar)-1]},
			Record:        rows[0].RecordName(),
			ParameterSets: s.Channel.HasParts() && segments.NeedsParameterSets(s.Channel, j.Track, soFar),
		})
	}
	return parts, nil
}

// slateBody returns a track's slate for slot n, with the picture that was decided for it, and encrypted as its media would have been.
func (c *channel) slateBody(ctx context.Context, s *state, track int, slate slates.Track, n timeline.Slot) (body, error) {
	record, err := c.recordAt(ctx, s, n)
	if err == nil && !record.Digest.IsZero() {
		var coded []byte
		coded, err = c.namedInit(ctx, s, record)
		slate = slate.Showing(manifest.DecodedRecord(record.Digest, coded).SlatePicture)
	}
	if err != nil || !s.Channel.Encrypts(track) {
		return newBody(slate.Segment(n)), err
	}
	key, err := c.contentKey(ctx, s, track, record)
	if err != nil {
		return body{}, err
	}
	encrypted, err := cenc.Segment(slate.Segment(n), slate.Init(), key)
	return newBody(encrypted), err
}

// encryptedInit is initSegment for a track that is encrypted. It asks for the clear init segment, and puts the answer under
// the key that the request names. A name with no key, such as init.mp4, has that of the track's first slot.
func (c *channel) encryptedInit(s *state, q *request, later web.Replier) web.Response {
	l := &labeller{c, s, int(q.track), q.label, later}
	return l.from(c.initSegment(s, q, l))
}

// labeller stands between a viewer and the answer that has a clear init segment.
type labeller struct {
	channel *channel
	state   *state
	track   int
	label   *cenc.Label
	viewer  web.Replier
}

// Reply implements web.Replier.
func (l *labeller) Reply(clear web.Response) { reply(l.viewer, l.from(clear)) }

func (l *labeller) from(clear web.Response) web.Response {
	if clear.Status != http.StatusOK {
		return clear
	}
	respond := func(b *body) web.Response {
		if b.bytes == nil {
			return noFirstKey
		}
		response := clear
		response.Body, response.ETag = b.bytes, b.etag
		return response
	}
	if l.label == nil {
		r := recipe{channel: l.state.Channel, kind: initSegment, track: int32(l.track), query: clear.ETag}
		return l.channel.made(l.channel.origin.past.live, r, l.viewer, func(ctx context.Context) (body, error) { return l.underFirstKey(ctx, clear.Body) }, respond)
	}
	init, err := cenc.Init(clear.Body, *l.label) // not kept, since anyone can make up labels
	if err != nil {
		return unreadable
	}
	return respond(new(newBody(init)))
}

// firstRecord names a record with the track's first key. The newest will do if keys never change, and that one does not expire.
func (l *labeller) firstRecord(ctx context.Context) (outcome.InitName, error) {
	s := l.state
	from, _ := s.Channel.Span(l.track)
	if s.listed() && s.Channel.Protect.Rotate == 0 && from == s.Channel.First {
		name := s.Rows[len(s.Rows)-1].RecordName()
		keys := manifest.DecodedRecord(name.Digest, s.Inits[name]).Keys
		if keys != nil && keys.Until == 0 && (keys.From == from || l.channel.isPastRetention(s, from, from+1)) {
			return name, nil
		}
	}
	if from > max(s.Edge, s.Channel.First) {
		return outcome.InitName{}, nil
	}
	return l.channel.recordAt(ctx, s, from)
}

// firstKey returns nil if the track has none yet. The newest record has it, unless the track began under an earlier release.
func (l *labeller) firstKey(ctx context.Context) (*presentation.Key, error) {
	s := l.state
	if s.listed() {
		name := s.Rows[len(s.Rows)-1].RecordName()
		if key := manifest.DecodedRecord(name.Digest, s.Inits[name]).FirstKey(l.track); key != nil {
			return key, nil
		}
	}
	record, err := l.firstRecord(ctx)
	if err != nil || record.Digest.IsZero() {
		return nil, err
	}
	return l.channel.recordedKey(ctx, s, l.track, record)
}

func (l *labeller) underFirstKey(ctx context.Context, clear []byte) (body, error) {
	key, err := l.firstKey(ctx)
	if err != nil || key == nil {
		return body{}, err
	}
	init, err := cenc.Init(clear, cenc.Label{ID: key.ID, IV: key.IV})
	return newBody(init), err
}
