package watch

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/internal/verify/judge"
)

func TestOnlyCopiesThatAStoreLeavesToArchivesDuringTheWatchExcuseIt(t *testing.T) {
	var left, asked atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if asked.Add(1) == 1 {
			panic(http.ErrAbortHandler) // it is down as the watch begins
		}
		_, _ = fmt.Fprintf(w, `{"disk": {"given_up": {"two_archives": %d}}}`, left.Load())
	}))
	defer server.Close()
	store := &Store{Name: "a", URL: server.URL, Client: server.Client()}
	w := &Watcher{sites: []*site{{target: &Target{Stores: []Store{*store}}}}}
	left.Store(5)
	w.noteLeftBefore(t.Context())
	w.tasks.Wait()
	for count, want := range map[int64]bool{0: false, 5: false, 6: true} {
		if left.Store(count); w.hasBeenFull(t.Context(), store) != want {
			t.Errorf("with 5 before and %d now, it is excused: %t", count, !want)
		}
	}
}

func TestALostStoreExcusesOnlyItsOwnSiteChannelsAndPast(t *testing.T) {
	const lostAt = 100
	target := &Target{Stores: []Store{{Name: "a"}, {Name: "b", Site: 1}}, duties: judge.Duties{}}
	target.duties.Note("a", "news", 0)
	target.duties.Note("b", "news", 0)
	w := &Watcher{target: target, sites: []*site{newSite(target, 0), newSite(target, 1)}}
	w.options.Lost = map[string]time.Time{"a": time.Unix(0, lostAt)}
	for _, c := range []struct {
		channel string
		middle  judge.Time
		isLost  bool
	}{{"news", lostAt - 1, true}, {"news", lostAt + 1, false}, {"sport", lostAt - 1, false}} {
		reads := make([]judge.Read, 2)
		if w.markLost(c.channel, c.middle, reads); reads[0].Lost != c.isLost || reads[1].Lost {
			t.Errorf("%+v: the sites count as lost: %t and %t", c, reads[0].Lost, reads[1].Lost)
		}
	}
}
