package watch

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"lockstep/internal/verify/judge"
)

func TestACopyThatBreaksOffIsNoCopy(t *testing.T) {
	for breaks, want := range map[int64]int16{0: http.StatusOK, 1: 0} {
		var asked atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", "4")
			_, _ = w.Write([]byte("co"))
			if asked.Add(1) > breaks {
				_, _ = w.Write([]byte("py"))
			}
		}))
		target := &Target{Stores: []Store{{Name: "s", URL: server.URL, Client: server.Client()}}, duties: judge.Duties{"s": {"news": 0}}}
		if r := newSite(target, 0).read(t.Context(), "news", "/copy", nil); r.status != want || want != 0 && string(r.body) != "copy" {
			t.Errorf("after %d breaks: %d, %q", breaks, r.status, r.body)
		}
		server.Close()
	}
}

func TestASiteHasTheListedCopyIfAnyOfItsStoresHas(t *testing.T) {
	for _, slow := range []string{"listed", "another"} {
		heard := make(chan struct{})
		serve := func(name, body string, after <-chan struct{}) Store {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				if after != nil {
					<-after
				}
				_, _ = w.Write([]byte(body))
			}))
			t.Cleanup(server.Close)
			return Store{Name: name, URL: server.URL, Client: server.Client()}
		}
		target := &Target{
			Stores: []Store{serve("old", slow, heard), serve("new", "its own", nil)},
			duties: judge.Duties{"old": {"news": 0}, "new": {"news": 0}},
		}
		ctx, cancel := context.WithCancel(t.Context())
		release := sync.OnceFunc(func() { close(heard) })
		r := newSite(target, 0).read(ctx, "news", "/copy", func(body []byte) bool { release(); return string(body) == "listed" })
		cancel()
		if release(); r.status != http.StatusOK || string(r.body) != slow {
			t.Errorf("the slow store has %q, and the site's answer is %d, %q", slow, r.status, r.body)
		}
	}
}
