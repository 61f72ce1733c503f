package origin

import (
	"bytes"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"lockstep/internal/config"
	"lockstep/internal/manifest"
	"lockstep/internal/packager/web"
	"lockstep/internal/timeline"
)

// MaxSpan is the most slots in a manifest with ?start=: 48 hours of 2 s segments.
const MaxSpan = 86_400

// kind is what a path names.
type kind uint8

const (
	master kind = iota
	mpd
	media
	initSegment
	segment
)

// standIn is what a path asks for in place of a gap's segment.
type standIn uint8

const (
	noStandIn standIn = iota
	slate
	missingContent
)

// request is a viewer's request for something of one channel, parsed. It holds none of its bytes.
type request struct {
	arrived, sharedFor time.Duration

	slot  timeline.Slot // the segment's, or _HLS_msn if blocking
	shift *shift        // nil for a live manifest
	track int32
	kind  kind

	standIn standIn

	blocking, skip bool
	gzip, busy     bool
}

// shift is the range that ?start= and ?end= ask for.
type shift struct {
	from, to timeline.Slot // to is config.Forever without ?end=
	query    string        // in one spelling, for the URLs of other manifests
}

// cover returns until when a View must be fresh, if the answer depends on the edge.
func (q *request) cover() time.Duration { return q.arrived + q.sharedFor }

func (q *request) form() manifest.Form {
	switch {
	case q.shift == nil:
		return manifest.Live
	case q.shift.to == config.Forever:
		return manifest.Event
	}
	return manifest.Recording
}

var (
	noPath      = web.Text(http.StatusNotFound, "no such path")
	noTrack     = web.Text(http.StatusNotFound, "no such track")
	noName      = web.Text(http.StatusNotFound, "no segment of this track starts at that time")
	noSlate     = web.Text(http.StatusNotFound, "there is no slate here")
	noGap       = web.Text(http.StatusNotFound, "this slot is not a gap")
	noSlots     = web.Text(http.StatusNotFound, "the channel has no slot in that range")
	badSequence = web.Text(http.StatusBadRequest, "_HLS_msn must be a number, and _HLS_part needs it")
	badRange    = web.Text(http.StatusBadRequest, "end needs a start that is before it")
	tooLong     = web.Text(http.StatusBadRequest, fmt.Sprintf("a manifest holds at most %d slots: ask for a later start", MaxSpan))
)

// cutChannel splits /live/{channel}/{rest}.
func cutChannel(path []byte) (name, rest []byte, ok bool) {
	if path, ok = bytes.CutPrefix(unescape(path), []byte("/live/")); !ok {
		return nil, nil, false
	}
	return bytes.Cut(path, []byte{'/'})
}

// unescape undoes percent-encoding. It leaves "+" alone, so that a time zone needs no escaping.
func unescape(b []byte) []byte {
	if bytes.IndexByte(b, '%') < 0 {
		return b
	}
	plain, _ := url.PathUnescape(string(b)) // a bad escape gives "", which nothing accepts
	return []byte(plain)
}

// parse reads the path below the channel's folder, and the query. It returns a refusal or nil.
func (q *request) parse(ch *config.Channel, path []byte, r *web.Request) *web.Response {
	track, file, nested := bytes.Cut(path, []byte{'/'})
	switch {
	case string(path) == "master.m3u8":
		q.kind = master
	case string(path) == "manifest.mpd":
		q.kind = mpd
	case !nested:
		return &noPath
	default:
		if q.track = int32(ch.Track(string(track))); q.track < 0 {
			return &noTrack
		}
		if string(file) != "media.m3u8" {
			return q.parseFile(ch, file)
		}
		q.kind = media
	}
	if q.kind != master {
		q.sharedFor = r.SharedFor
	}
	if len(r.Query) == 0 {
		return nil
	}
	return q.parseQuery(ch, r.Query)
}

func (q *request) parseFile(ch *config.Channel, file []byte) *web.Response {
	if rest, ok := bytes.CutPrefix(file, []byte(manifest.SlateFolder)); ok {
		if file, q.standIn = rest, slate; !ch.Slate {
			return &noSlate
		}
	} else if rest, ok := bytes.CutPrefix(file, []byte(manifest.GapFolder)); ok {
		file, q.standIn = rest, missingContent
	}
	if string(file) == "init.mp4" {
		q.kind = initSegment
		return nil
	}
	digits, suffixed := bytes.CutSuffix(file, []byte(".m4s"))
	name, numeric := web.Number(digits)
	if !suffixed || !numeric || len(digits) > 1 && digits[0] == '0' || name >= 1<<62 {
		return &noPath
	}
	slot, named := ch.Tracks[q.track].Grid.SlotNamed(int64(name))
	if !named || slot < ch.First {
		return &noName
	}
	q.kind, q.slot = segment, slot
	return nil
}

// parseQuery ignores parameters that it does not know, such as a CDN's tokens.
func (q *request) parseQuery(ch *config.Channel, query []byte) *web.Response {
	var start, end, sequence []byte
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
			hasPart = true
		case "_HLS_skip":
			q.skip = q.kind == media && string(value) == "YES" // v2 is not advertised
		}
	}
	if hasEnd && !hasStart {
		return &badRange
	}
	if hasStart {
		if refusal := q.parseShift(ch, start, end, hasEnd); refusal != nil {
			return refusal
		}
	}
	if q.kind != media || hasEnd {
		q.skip = false // nothing blocks or skips after EXT-X-ENDLIST
		return nil
	}
	if hasSequence || hasPart {
		n, ok := web.Number(sequence)
		if !ok {
			return &badSequence
		}
		q.blocking, q.slot = true, timeline.Slot(n)
	}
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
	t, err := time.Parse(time.RFC3339Nano, string(unescape(text)))
	if err != nil {
		refusal := web.Text(http.StatusBadRequest, fmt.Sprintf("%s=%.64q is not an RFC 3339 time such as 2027-01-04T22:00:00Z", name, text))
		return t, &refusal
	}
	return t.UTC(), nil
}
