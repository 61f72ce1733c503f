package clip

import (
	"fmt"
	"path"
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
	late       []late.Name // if it was a gap, the late copies that have made it whole
}

// readPlaylist reads a recording's media playlist. The usual libraries refuse a media sequence over
// 31 bits, which short segments counted from 1970 have.
func readPlaylist(text string) (entries []entry, err error) {
	var next entry
	var length time.Duration
	var flagged bool // the next slot has the slate in place of lost media
	for line := range strings.Lines(text) {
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
		case tag == "#EXT-X-DATERANGE":
			flagged = flagged || strings.Contains(value, `CLASS="`+manifest.SlateClass+`"`)
		case line != "" && line[0] != '#':
			next.file, next.end = line, next.start.Add(length)
			isSlate := strings.HasPrefix(line, manifest.SlateFolder)
			next.gap, next.blackedOut = next.gap || isSlate, isSlate && !flagged
			next.decodeTime, err = strconv.ParseInt(strings.TrimSuffix(path.Base(line), ".m4s"), 10, 64)
			entries, next, flagged = append(entries, next), entry{init: next.init}, false
		}
		if err != nil {
			return nil, fmt.Errorf("%.80q is not from a playlist of this origin: %w", line, err)
		}
	}
	return nil, ErrUnpublished
}
