//go:build system

package cache

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/test/nginx"
	"lockstep/test/rig"
)

// impatient gives up before nginx's usual timeouts, of 9 s for an answer and 15 s for a lock.
var impatient = &http.Client{Timeout: 8500 * time.Millisecond}

// cacheBefore starts the shipped nginx file in front of two packagers that have one handler, and returns its URL.
func cacheBefore(t *testing.T, handler http.HandlerFunc) string {
	packager := func() string {
		s := httptest.NewServer(handler)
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
	return "http://" + listen
}

// The packager refuses nobody until all have asked, so viewers who go to it in turn get no answer.
func TestViewersDoNotQueueForASegmentsRefusal(t *testing.T) {
	t.Parallel()
	const viewers = 10
	var asked atomic.Int32
	allAsked := make(chan struct{})
	url := cacheBefore(t, func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, ".m4s") {
			return
		}
		if asked.Add(1) == viewers {
			close(allAsked)
		}
		select {
		case <-allAsked:
		case <-r.Context().Done():
		}
		w.WriteHeader(http.StatusNotFound)
	})
	var asking sync.WaitGroup
	for range viewers {
		asking.Go(func() {
			if status, _, err := rig.Get(t, impatient, url+"/live/soon/v/1.m4s"); status != http.StatusNotFound {
				t.Errorf("a viewer got %d, %v", status, err)
			}
		})
	}
	asking.Wait()
}

func TestHungPackagersHoldUpNoSegmentThatIsCached(t *testing.T) {
	t.Parallel()
	url := cacheBefore(t, func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/admission") {
			<-r.Context().Done()
		}
		w.Header().Set("Cache-Control", "max-age=60")
	})
	for range 2 {
		if status, _, err := rig.Get(t, impatient, url+"/live/news/v/1.m4s"); status != http.StatusOK {
			t.Fatalf("the viewer got %d, %v", status, err)
		}
	}
}
