package watch

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"lockstep/audit/record"
)

// listing is a parsed manifest.
type listing struct {
	first, last int64
	open        int64 // parts after the last segment
	kind        string
	entries     []record.Entry
	breaks      []record.Break
}

func parseHLS(body []byte, track int32, parts int64) (listing, error) {
	text, ok := strings.CutPrefix(string(body), "#EXTM3U\n")
	if !ok {
		return listing{}, errors.New("no #EXTM3U")
	}
	var l listing
	var ended bool
	var init string
	var segments int64
	next := record.Entry{Track: track}
	for line := range strings.Lines(text) {
		line = strings.TrimSpace(line)
		slate := strings.Contains(line, "slate/") && !strings.HasPrefix(line, "#EXT-X-MAP")
		if slate {
			line = strings.Replace(line, "slate/", "", 1)
		}
		tag, value, _ := strings.Cut(line, ":")
		var err error
		switch {
		case tag == "#EXT-X-MEDIA-SEQUENCE":
			l.first, err = strconv.ParseInt(value, 10, 64)
		case tag == "#EXT-X-PLAYLIST-TYPE":
			l.kind = value
		case tag == "#EXT-X-ENDLIST":
			ended = true
		case tag == "#EXT-X-MAP":
			init = strings.Trim(strings.TrimPrefix(value, "URI="), `"`)
		case tag == "#EXT-X-PART":
			part := record.Entry{Track: track, Part: true, Slate: slate, Slot: (l.first+segments)*parts + l.open, Gap: strings.Contains(value, "GAP=YES")}
			var seconds float64
			_, err = fmt.Sscanf(value, `DURATION=%f,URI="part/%d.m4s"`, &seconds, &part.Name)
			part.Length = int64(math.Round(seconds * 1e6))
			if l.open++; l.open > parts {
				err = errors.New("too many parts")
			}
			if !part.Gap {
				part.Init = init
			}
			l.entries = append(l.entries, part)
		case strings.HasPrefix(tag, "#EXT-X-CUE-"):
			next.Cues += line + "\n"
		case tag == "#EXT-X-DATERANGE" && strings.Contains(value, "SCTE35-OUT="):
			var b record.Break
			b, err = parseDateRange(value)
			l.breaks = append(l.breaks, b)
		case tag == "#EXT-X-GAP":
			next.Gap = true
		case tag == "#EXT-X-PROGRAM-DATE-TIME":
			var date time.Time
			date, err = time.Parse(time.RFC3339Nano, value)
			next.Date = date.UnixMilli()
		case tag == "#EXTINF":
			var seconds float64
			seconds, err = strconv.ParseFloat(strings.TrimSuffix(value, ","), 64)
			next.Length = int64(math.Round(seconds * 1e6))
		case line != "" && line[0] != '#':
			next.Name, err = strconv.ParseInt(strings.TrimSuffix(line, ".m4s"), 10, 64)
			next.Slot, next.Slate = l.first+segments, slate
			segments, l.open = segments+1, 0
			if !next.Gap {
				next.Init = init
			}
			l.entries = append(l.entries, next)
			next = record.Entry{Track: track}
		}
		if err != nil {
			return listing{}, fmt.Errorf("line %q: %w", line, err)
		}
	}
	if ended && l.kind == "EVENT" {
		l.kind = "ENDED"
	} else if ended != (l.kind == "VOD") {
		return listing{}, fmt.Errorf("type %q, but EXT-X-ENDLIST is %t", l.kind, ended)
	}
	l.last = l.first + segments - 1
	return l, nil
}
