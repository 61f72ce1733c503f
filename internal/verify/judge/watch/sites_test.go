package watch

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"lockstep/internal/verify/judge"
)

func TestACopyThatBreaksOffIsAskedForOnceMore(t *testing.T) {
	for breaks, want := range map[int64]int16{1: http.StatusOK, 2: 0} {
		var asked atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", "4")
			_, _ = w.Write([]byte("co"))
			if asked.Add(1) > breaks {
				_, _ = w.Write([]byte("py"))
			}
		}))
		target := &Target{Stores: []Store{{Name: "s", URL: server.URL, Client: server.Client()}}, duties: judge.Duties{"s": {"news": 0}}}
		if r := newSite(target, 0).read(t.Context(), "news", "/copy"); r.status != want || want != 0 && string(r.body) != "copy" {
			t.Errorf("after %d breaks: %d, %q", breaks, r.status, r.body)
		}
		server.Close()
	}
}
