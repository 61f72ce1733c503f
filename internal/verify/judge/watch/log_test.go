package watch

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"lockstep/internal/verify/judge"
)

func TestAChannelThatHasNotStartedRefusesNobody(t *testing.T) {
	ch := &judge.Channel{Name: "news", Segment: "2", First: 100, End: judge.Endless, Tracks: []judge.Track{{Name: "v", Rate: "25", Phase: "0", Timescale: 25}}}
	for _, c := range []struct {
		at      time.Duration
		status  int16
		refused int
	}{{150 * time.Second, http.StatusNotFound, 0}, {150 * time.Second, http.StatusServiceUnavailable, 1}, {203 * time.Second, http.StatusNotFound, 1}} {
		l := newLog(ch, 0, false)
		if l.live(reply{sent: int64(c.at), got: int64(c.at), status: c.status}, 0, true); l.playlist.Refused != c.refused {
			t.Errorf("a %d at %v counts as %d refusals", c.status, c.at, l.playlist.Refused)
		}
	}
}

func TestTheEndIsALaterEditionOfTheLastPlaylist(t *testing.T) {
	const open = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:100\n#EXT-X-MAP:URI=\"init.mp4\"\n#EXTINF:2.000,\n5000.m4s\n"
	l := newLog(&judge.Channel{Segment: "2", First: 100, End: 101, Tracks: []judge.Track{{Rate: "25", Phase: "0", Timescale: 25}}}, 0, false)
	before, _ := l.live(reply{status: http.StatusOK, body: []byte(open)}, 0, true)
	after, _ := l.live(reply{status: http.StatusOK, body: []byte(open + "#EXT-X-ENDLIST\n")}, 0, true)
	if before.Last != 100 || after.Last != 100 || after.Edition <= before.Edition {
		t.Errorf("got %+v, and then %+v", before, after)
	}
}

// Answers come on many connections, so an earlier window may be taken in after a later one.
func TestASlotBeforeTheFirstWindowIsNotNewlyListed(t *testing.T) {
	l := newLog(&judge.Channel{Segment: "2", First: 100, End: judge.Endless, Tracks: []judge.Track{{Rate: "25", Phase: "0", Timescale: 25}}}, 0, false)
	hear := func(from, to int) []judge.Entry {
		text := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-MAP:URI=\"init.mp4\"\n", from)
		for n := from; n <= to; n++ {
			text = fmt.Appendf(text, "#EXTINF:2.000,\n%d.m4s\n", 50*n)
		}
		_, fresh := l.live(reply{status: http.StatusOK, body: text}, 0, true)
		return fresh
	}
	hear(112, 121)
	fresh := hear(111, 120)
	if len(fresh) > 0 {
		t.Errorf("these count as newly listed: %+v", fresh)
	}
	fresh = hear(114, 123)
	if len(fresh) != 2 || fresh[0].Slot != 122 {
		t.Errorf("slots 122 and 123 are new, not %+v", fresh)
	}
}
