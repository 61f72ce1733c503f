package origin

import (
	"bytes"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"lockstep/internal/base/when"
	"lockstep/internal/media/cenc"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/packager/web"
	"lockstep/internal/plan/config"
	"lockstep/internal/protect/wrapping"
)

// MaxSpan is the most slots in a manifest with ?start=: 48 hours of 2 s segments.
const MaxSpan = 86_400

// kind is what a path names.
type kind uint8

const (
	master kind = iota
	mpd
	media
	iFrames
	initSegment
	segment
	keyFile
)

// isPlaylist reports whether the kind is one that lists a track's slots.
func (k kind) isPlaylist() bool { return k == media || k == iFrames }

// standIn is what a path asks for in place of a segment that is lost or blacked out.
type standIn uint8

const (
	noStandIn standIn = iota
	slate
	missingContent
)

// form is how a path asks for a slot.
type form struct {
	standIn    standIn
	asTextFile bool // WebVTT, and not in MP4
}

// request is a viewer's request for something of one channel, parsed. It holds none of its bytes.
type request struct {
	output             *output
	init               outcome.Digest // of an init segment; zero for the first
	label              *cenc.Label    // of the key that an init segment is named with, if any
	wrapping           *wrapping.Key  // see manifest.Listing
	keys               *keyRequest    // of a keyFile
	arrived, sharedFor time.Duration

	slot  timeline.Slot     // the segment's, or _HLS_msn if blocking
	shift *shift            // nil for a live manifest
	cut   *manifest.CutName // of a segment that a split output makes
	delay int64             // ticks by which the segment's name is after its decode time
	track int32
	kind  kind

	form
	visibility visibility
	firstFrame bool // of the segment, and no more of it
	thumbnail  bool // of the segment, or in place of each entry of an I-frame playlist
	finalMPD   bool // see manifest.FinalPrefix

	blocking, skip bool
	gzip, busy     bool
	impatient      bool // it has said how long it waits, as a cache does that has another region to ask

	inParts   bool  // slot counts parts, and the answer may change with each
	namesPart bool  // it has _HLS_part
	part      int16 // of a blocking reload: slot is so many parts after the start of the slot that _HLS_msn names
}

// shift is the range that ?start= and ?end= ask for.
type shift struct {
	from, to timeline.Slot // to is config.Forever without ?end=
	query    string        // in one spelling, for the URLs of other manifests
}

// cover returns until when a View must be fresh, if the answer depends on the edge.
func (q *request) cover() time.Duration { return q.arrived + q.sharedFor }

var (
	noPath      = web.Text(http.StatusNotFound, "no such path")
	noTrack     = web.Text(http.StatusNotFound, "no such track")
	noName      = web.Text(http.StatusNotFound, "no segment of this track starts at that time")
	notCarried  = web.Text(http.StatusNotFound, "the channel does not have this track in those slots")
	noSlate     = web.Text(http.StatusNotFound, "there is no slate here")
	noGap       = web.Text(http.StatusNotFound, "this slot is not a gap")
	noSlots     = web.Text(http.StatusNotFound, "the channel has no slot in that range")
	badSequence = web.Text(http.StatusBadRequest, "_HLS_msn must be a number, and _HLS_part needs it")
	badPart     = web.Text(http.StatusBadRequest, "_HLS_part must be a number")
	badRange    = web.Text(http.StatusBadRequest, "end needs a start that is before it")
	tooLong     = web.Text(http.StatusBadRequest, fmt.Sprintf("a manifest holds at most %d slots: ask for a later start", MaxSpan))
)

// unescape undoes percent-encoding. It leaves "+" alone, so that a time zone needs no escaping.
func unescape(b []byte) []byte {
	if bytes.IndexByte(b, '%') < 0 {
		return b
	}
	plain, _ := url.PathUnescape(string(b)) // a bad escape gives "", which nothing accepts
	return []byte(plain)
}

// parse reads the path below the channel's folder, and the query. It returns a refusal or nil.
func (q *request) parse(s *state, path []byte, r *web.Request) *web.Response {
	ch, listsParts := s.Channel, s.parts != nil && q.output.Delay == 0
	track, file, nested := bytes.Cut(path, []byte{'/'})
	mpdName, final := bytes.CutPrefix(path, []byte(manifest.FinalPrefix))
	switch {
	case string(path) == "master.m3u8":
		q.kind = master
	case string(mpdName) == "manifest.mpd":
		q.kind, q.finalMPD = mpd, final
	case string(mpdName) == manifest.PartsMPD && listsParts:
		q.kind, q.finalMPD, q.inParts = mpd, final, true
	case !nested:
		return &noPath
	default:
		if q.track = int32(ch.Track(string(track))); q.track < 0 {
			return &noTrack
		}
		if part, ok := bytes.CutPrefix(file, []byte(manifest.PartFolder)); ok && s.parts != nil {
			q.inParts = true
			return q.parseFile(s.parts.Channel, s.parts.Channel, part)
		}
		file, q.thumbnail = bytes.CutPrefix(file, []byte(manifest.ThumbnailFolder))
		switch file, q.firstFrame = cutIFrameFolder(&ch.Tracks[q.track], file); {
		case q.thumbnail && (q.firstFrame || ch.Tracks[q.track].Kind != config.Video):
			return &noPath
		case q.thumbnail && string(file) != "media.m3u8":
			return q.parseThumbnail(ch, file)
		case string(file) != "media.m3u8":
			return q.parseFile(ch, s.stored().Channel, file)
		case q.firstFrame || q.thumbnail:
			q.kind = iFrames
		default:
			q.kind, q.inParts = media, listsParts
		}
	}
	if q.kind != master {
		q.sharedFor = r.SharedFor
	}
	if len(r.Query) == 0 {
		return nil
	}
	return q.parseQuery(s, r.Query)
}

func (q *request) parseFile(ch, stored *config.Channel, file []byte) *web.Response {
	if rest, ok := bytes.CutPrefix(file, []byte(manifest.SlateFolder)); ok {
		file, q.standIn = rest, slate
	} else if rest, ok := bytes.CutPrefix(file, []byte(manifest.GapFolder)); ok {
		file, q.standIn = rest, missingContent
	}
	track := &ch.Tracks[q.track]
	if track.Kind == config.Text && (q.standIn == missingContent || q.standIn == slate && bytes.HasPrefix(file, []byte("init"))) {
		return &noGap
	}
	if bytes.HasPrefix(file, []byte("init")) {
		if ch.Encrypts(int(q.track)) {
			file, q.label = manifest.CutLabel(file)
		}
		var named bool
		if q.init, named = outcome.ParseInitFile(string(file)); !named {
			return &noPath
		}
		q.kind = initSegment
		return nil
	}
	digits, suffixed := bytes.CutSuffix(file, []byte(".m4s"))
	if !suffixed && track.Codec == config.WebVTT {
		digits, suffixed = bytes.CutSuffix(file, []byte(manifest.WebVTTSuffix))
		q.asTextFile = true
	}
	if cut, isCut := bytes.CutPrefix(digits, []byte(manifest.CutFolder)); isCut && suffixed {
		return q.parseCut(ch, stored, cut)
	}
	name, numeric := web.Number(digits)
	if !suffixed || !numeric || len(digits) > 1 && digits[0] == '0' || name >= 1<<62 {
		return &noPath
	}
	// An MPD names a segment by when it is presented, which an encoder may put up to a quarter of a slot late.
	g := &track.Grid
	slot, named := g.SlotNamed(int64(name))
	if !named && ch.External && (q.standIn == noStandIn || q.standIn == slate) && track.Kind != config.Text {
		slot = g.SlotOf((int64(name) - g.DecodeTime(0)) / g.FrameTicks)
		q.delay = int64(name) - g.Name(slot)
		named = 0 < q.delay && 4*q.delay <= (g.Frames(slot)+1)*g.FrameTicks
	}
	if !named || slot < ch.First {
		return &noName
	}
	q.kind, q.slot = segment, slot
	return nil
}

// parseQuery ignores parameters that it does not know, such as a CDN's tokens.
func (q *request) parseQuery(s *state, query []byte) *web.Response {
	var start, end, sequence, part []byte
	var hasStart, hasEnd, hasSequence, hasPart bool
	for pair := range bytes.SplitSeq(query, []byte{'&'}) {
		switch name, value, _ := bytes.Cut(pair, []byte{'='}); string(name) {
		case "start":
			start, hasStart = value, true
		case "end":
			end, hasEnd = value, true
		case "_HLS_msn":
			sequence, hasSequence = value, true
		case "_HLS_part":
			part, hasPart = value, true
		case "keyformat":
			if string(pair) == manifest.LicensedQuery && manifest.GivesKeys(s.Channel) && !q.output.licensed {
				q.output = q.output.whenLicensed
			}
		case "_HLS_skip":
			q.skip = q.kind.isPlaylist() && (string(value) == "YES" || string(value) == "v2") // v2 permits more, and demands no more
		}
	}
	if hasEnd && !hasStart {
		return &badRange
	}
	if hasStart {
		q.inParts = false // only the live window lists parts
		if refusal := q.parseShift(s.Channel, start, end, hasEnd); refusal != nil {
			return refusal
		}
	}
	if !q.kind.isPlaylist() {
		return nil
	}
	if hasSequence || hasPart {
		n, ok := web.Number(sequence)
		if !ok {
			return &badSequence
		}
		q.blocking, q.slot = true, timeline.Slot(n)
	}
	if q.blocking && q.inParts {
		return q.parsePart(s.parts.Channel, part, hasPart)
	}
	return nil
}

// parsePart turns a blocking reload's segment into the part that it waits for: the one named, or else the last.
func (q *request) parsePart(ch *config.Channel, text []byte, named bool) *web.Response {
	first, offset := ch.Slots(min(q.slot, config.Forever/config.MaxParts-1)), ch.Parts-1
	if q.namesPart = named; named {
		n, ok := web.Number(text)
		if !ok {
			return &badPart
		}
		offset = min(int64(n), ch.Parts) // one past a segment's last is the next one's first
		if q.output.Split {
			offset = min(int64(n), 2*ch.Parts)
		}
	}
	q.slot, q.part = first+offset, int16(offset)
	return nil
}

func (q *request) parseShift(ch *config.Channel, startText, endText []byte, hasEnd bool) *web.Response {
	start, refusal := parseTime("start", startText)
	if refusal != nil {
		return refusal
	}
	s := &shift{from: max(ch.SlotAt(start), ch.First), to: config.Forever, query: "start=" + start.Format(time.RFC3339Nano)}
	if hasEnd {
		end, refusal := parseTime("end", endText)
		if refusal != nil {
			return refusal
		}
		if !end.After(start) {
			return &badRange
		}
		s.to = min(ch.SlotFrom(end), ch.End, config.Forever-1)
		s.query += "&end=" + end.Format(time.RFC3339Nano)
		if s.to > s.from+MaxSpan {
			return &tooLong
		}
	}
	if s.from >= min(s.to, ch.End) {
		return &noSlots
	}
	q.shift = s
	return nil
}

func parseTime(name string, text []byte) (time.Time, *web.Response) {
	t, err := when.Parse(string(unescape(text)))
	if err != nil {
		return t, new(web.Text(http.StatusBadRequest, fmt.Sprintf("%s=%.64q %v", name, text, err)))
	}
	return t, nil
}
