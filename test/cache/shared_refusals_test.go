//go:build system

package cache

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"lockstep/test/nginx"
	"lockstep/test/rig"
)

// Both packagers refuse everything, as before a match or in a pause.
func TestARefusalIsSharedForItsPeriodAndKeepsItsStatus(t *testing.T) {
	t.Parallel()
	statuses := map[string]int{"soon": http.StatusNotFound, "paused": http.StatusServiceUnavailable}
	packager := func() string {
		var asked sync.Map
		s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, period, shared := strings.Cut(r.Header.Get("Lockstep-Period"), "-")
			if _, again := asked.LoadOrStore(r.URL.Path+period+r.Header.Get("Prefer"), true); again && shared {
				t.Errorf("%s was asked for again in one period", r.URL.Path)
			}
			w.Header().Set("Cache-Control", "no-store")
			if channel, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/live/"), "/"); statuses[channel] != 0 {
				w.WriteHeader(statuses[channel])
			}
		}))
		t.Cleanup(s.Close)
		return s.Listener.Addr().String()
	}
	listen := fmt.Sprint("127.0.0.1:", rig.Ports(t))
	text, err := nginx.Shipped(rig.Root(t), listen, packager(), packager())
	rig.Must(t, err)
	p, err := nginx.New(t.TempDir(), 1, text)
	rig.Must(t, err)
	rig.Background(t, p.Argv...)
	rig.Eventually(t, time.Minute, func() error { _, _, err := rig.Get(t, http.DefaultClient, "http://"+listen+"/time"); return err })

	for range 5 {
		for channel, want := range statuses {
			for _, file := range []string{"manifest.mpd", "low-latency.mpd", "v/1.m4s", "v/part/1.m4s"} {
				if got, _, err := rig.Get(t, http.DefaultClient, "http://"+listen+"/live/"+channel+"/"+file); got != want {
					t.Errorf("%s of %s gave %d, and not %d: %v", file, channel, got, want, err)
				}
			}
		}
	}
}
