package watch

import (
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
