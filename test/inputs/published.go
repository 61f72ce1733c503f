package inputs

import (
	"bytes"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/test/rig"
)

// segment is one slot of a track. It has no media if it is a gap.
type segment struct {
	name        string
	init, media []byte
}

// Published waits for the slots [from, to), and decodes what viewers get of them.
func (f *Feed) Published(t testing.TB, from, to int) Slots {
	t.Helper()
	return f.decode(t, from, f.segments(t, f.Channel.Tracks[0], from, to), f.segments(t, f.Channel.Tracks[1], from, to))
}

func (f *Feed) segments(t testing.TB, track config.Track, from, to int) (segments []segment) {
	t.Helper()
	f.SleepUntil(to, 0)
	base, inits := f.trackURL(track), map[string][]byte{}
	url := base + "media.m3u8?start=" + f.At(from, 0).UTC().Format(time.RFC3339) + "&end=" + f.At(to, 0).UTC().Format(time.RFC3339)
	var playlist []byte
	rig.Eventually(t, 20*time.Second, func() error {
		playlist = get(t, http.DefaultClient, url)
		if !bytes.Contains(playlist, []byte("#EXT-X-ENDLIST")) {
			return errors.New(url + " does not end")
		}
		return nil
	})
	init, gap := "", false
	for line := range strings.FieldsSeq(string(playlist)) {
		switch {
		case strings.HasPrefix(line, "#EXT-X-MAP"):
			init = strings.Split(line, `"`)[1]
		case line == "#EXT-X-GAP":
			gap = true
		case strings.HasSuffix(line, ".m4s") && gap:
			segments, gap = append(segments, segment{name: line, init: inits[init]}), false
		case strings.HasSuffix(line, ".m4s"):
			if inits[init] == nil {
				inits[init] = get(t, http.DefaultClient, base+init)
			}
			segments = append(segments, segment{line, inits[init], get(t, http.DefaultClient, base+line)})
		}
	}
	if len(segments) != to-from {
		t.Fatalf("%s does not list %d slots:\n%s", url, to-from, playlist)
	}
	return segments
}
