package watch

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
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
