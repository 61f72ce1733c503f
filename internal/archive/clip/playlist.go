package clip

import (
	"fmt"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"lockstep/internal/archive/late"
	"lockstep/internal/packager/manifest"
)

// entry is one slot of a media playlist.
type entry struct {
	file, init string
	decodeTime int64
	start, end time.Time
	gap        bool        // a slate counts as the gap that it covers
	blackedOut bool        // it has the slate, and is not flagged as lost
	cut        bool        // it starts or ends at a splice, on an output that splits
	late       []late.Name // if it was a gap, the late copies that have made it whole
}

var carried = regexp.MustCompile(`(?m)[?&][^?&=\n]+=\{\$[^}\n]+\}|^#EXT-X-(DEFINE|VERSION):.*\n`)

// withoutCarried returns a playlist as it is on an output that carries no query.
func withoutCarried(text string) string {
	if !strings.Contains(text, "\n#EXT-X-DEFINE:") {
		return text
	}
	return carried.ReplaceAllString(text, "")
}

// readPlaylist reads a recording's media playlist. The usual libraries refuse a media sequence over
// 31 bits, which short segments counted from 1970 have.
func readPlaylist(text, track string) (entries []entry, err error) {
	var next entry
	var length time.Duration
	var lost []string // the tracks on which the next slot has the slate in place of lost media
	for line := range strings.Lines(withoutCarried(text)) {
		line = strings.TrimSpace(line)
		switch tag, value, _ := strings.Cut(line, ":"); {
		case tag == "#EXT-X-ENDLIST" && len(entries) > 0:
			return entries, nil
		case tag == "#EXT-X-KEY":
			return nil, ErrEncrypted
		case tag == "#EXT-X-MAP":
			next.init = strings.Trim(strings.TrimPrefix(value, "URI="), `"`)
		case tag == "#EXT-X-PROGRAM-DATE-TIME":
			next.start, err = time.Parse(time.RFC3339Nano, value)
		case tag == "#EXTINF":
			length, err = time.ParseDuration(strings.TrimSuffix(value, ",") + "s")
		case tag == "#EXT-X-GAP":
			next.gap = true
		case tag == "#EXT-X-DATERANGE" && strings.Contains(value, `CLASS="`+manifest.SlateClass+`"`):
			_, names, _ := strings.Cut(value, `X-TRACKS="`)
			lost = strings.Split(strings.TrimSuffix(names, `"`), ",")
		case line != "" && line[0] != '#':
			next.file, next.end = line, next.start.Add(length)
			isSlate, name := strings.HasPrefix(line, manifest.SlateFolder), strings.TrimSuffix(path.Base(line), ".m4s")
			next.gap, next.blackedOut = next.gap || isSlate, isSlate && lost == nil
			if next.cut = strings.HasPrefix(line, manifest.CutFolder); next.cut {
				name, _, _ = strings.Cut(name, "-")
				next.gap = next.gap || slices.Contains(lost, track) // its name does not show the slate in it
			}
			next.decodeTime, err = strconv.ParseInt(name, 10, 64)
			entries, next, lost = append(entries, next), entry{init: next.init}, nil
		}
		if err != nil {
			return nil, fmt.Errorf("%.80q is not from a playlist of this origin: %w", line, err)
		}
	}
	return nil, ErrUnpublished
}

// evenOut gives an empty last entry to each track that has no part in a last segment which starts at a splice.
func evenOut(tracks []*track) {
	for _, t := range tracks {
		hasTail := func(other *track) bool {
			return len(other.entries) == len(t.entries)+1 && other.entries[len(t.entries)].cut
		}
		if last := t.entries[len(t.entries)-1]; last.gap && slices.ContainsFunc(tracks, hasTail) {
			t.entries = append(t.entries, entry{decodeTime: last.decodeTime, start: last.end, end: last.end, gap: true, cut: true})
		}
	}
}
