// Package parse reads manifests and segments for the judge, sharing no code with what wrote them.
package parse

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"time"
	"unique"

	"lockstep/internal/verify/judge"
)

// CutFolder is where, inside a track's folder, an output that splits has its own segments.
const CutFolder = "cut/"

var carried = regexp.MustCompile(`[?&][^?&=\n]+=\{\$[^}\n]+\}`)

// withoutCarried takes out of a playlist's URLs the parameters that players fill in from their own. No packager reads them.
func withoutCarried(text []byte) []byte {
	if !bytes.Contains(text, []byte("\n#EXT-X-DEFINE:QUERYPARAM=")) {
		return text
	}
	return carried.ReplaceAll(text, nil)
}

// HLS returns the entries of a media playlist, numbered by its media sequence.
func HLS(text []byte) ([]judge.Entry, error) {
	rest, ok := bytes.CutPrefix(withoutCarried(text), []byte("#EXTM3U\n"))
	if !ok || !bytes.HasSuffix(text, []byte("\n")) {
		return nil, errors.New("not a whole playlist")
	}
	entries := make([]judge.Entry, 0, len(text)/64)
	var next judge.Entry
	for line := range bytes.Lines(rest) {
		line = bytes.TrimSpace(line)
		var err error
		switch {
		case len(line) == 0:
		case line[0] == '#':
			err = applyTag(&next, line)
		case next.Length <= 0 || next.Target <= 0:
			err = errors.New("a segment with no length or no target duration")
		default:
			name, slate := bytes.CutPrefix(line, []byte("slate/"))
			next.Gap = next.Gap || slate
			if bytes.HasPrefix(name, []byte(CutFolder)) {
				_, err = fmt.Sscanf(string(name), CutFolder+"%d-%d.m4s", &next.Name, &next.Until)
			} else {
				next.Name, err = strconv.ParseInt(string(bytes.TrimSuffix(name, []byte(".m4s"))), 10, 64)
			}
			entry := next
			if entry.Gap {
				entry.Init, entry.Key = "", "" // whichever is in force, nothing of the channel's is decoded under it
			} else if entry.Init == "" {
				err = errors.New("a segment with no init segment")
			}
			entries = append(entries, entry)
			next = judge.Entry{Slot: next.Slot + 1, Group: next.Group, Target: next.Target, Init: next.Init, Key: next.Key}
		}
		if err != nil {
			return nil, fmt.Errorf("line %.80q: %w", line, err)
		}
	}
	if len(entries) == 0 {
		return nil, errors.New("a playlist with no segment")
	}
	return entries, nil
}

// applyTag notes what a tag says about the next segment.
func applyTag(next *judge.Entry, line []byte) (err error) {
	tag, value, _ := bytes.Cut(line, []byte(":"))
	switch string(tag) {
	case "#EXT-X-TARGETDURATION":
		var target int64
		target, err = strconv.ParseInt(string(value), 10, 16)
		next.Target = int16(target)
	case "#EXT-X-MEDIA-SEQUENCE":
		next.Slot, err = strconv.ParseInt(string(value), 10, 48)
	case "#EXT-X-DISCONTINUITY-SEQUENCE":
		next.Group, err = strconv.ParseInt(string(value), 10, 64)
	case "#EXT-X-DISCONTINUITY":
		next.Group++
	case "#EXT-X-MAP":
		_, quoted, _ := bytes.Cut(value, []byte(`URI="`))
		name, _, _ := bytes.Cut(quoted, []byte(`"`))
		next.Init = unique.Make(string(name)).Value()
	case "#EXT-X-KEY":
		if attribute(string(value), "KEYFORMAT") == "identity" {
			next.Key = unique.Make(attribute(string(value), "URI")).Value()
		}
	case "#EXT-X-GAP":
		next.Gap = true
	case "#EXT-X-PROGRAM-DATE-TIME":
		var date time.Time
		date, err = time.Parse(time.RFC3339Nano, string(value))
		next.Date = date.UnixNano()
	case "#EXTINF":
		seconds, _, _ := bytes.Cut(value, []byte(","))
		next.Length, err = time.ParseDuration(string(seconds) + "s")
	case "#EXT-X-SKIP":
		err = errors.New("a delta update that was not asked for")
	}
	return err
}
