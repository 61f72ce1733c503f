//go:build system

package cache

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/verify/drill/relay"
	"lockstep/test/nginx"
	"lockstep/test/rig"
)

// crowd runs viewers side by side, each taking step after step for so long.
func (s *stage) crowd(viewers int, length time.Duration, step func(viewer int) error) {
	var running sync.WaitGroup
	end := time.Now().Add(length)
	for i := range viewers {
		running.Go(func() {
			for time.Now().Before(end) {
				if err := step(i); err != nil {
					s.Error(err)
					return
				}
				time.Sleep(rand.N(40 * time.Millisecond))
			}
		})
	}
	running.Wait()
}

// stepsBack has viewers poll any of the bases. It counts the answers that list less than some viewer
// had already been shown when the request was sent, which is stricter than following each viewer.
func (s *stage) stepsBack(bases ...string) (back int64, slots timeline.Slot) {
	first, err := s.edge(s.cluster.Viewers(3) + s.playlist)
	rig.Must(s, err)
	var mu sync.Mutex
	newest := first
	s.crowd(60, 16*time.Second, func(viewer int) error {
		mu.Lock()
		before := newest
		mu.Unlock()
		url := bases[rand.N(len(bases))] + s.playlist
		switch viewer {
		case 0: // learns of each slot at the first possible moment
			url = s.cluster.Viewers(3) + s.reload(before+1)
		case 1, 2, 3:
			url = bases[rand.N(len(bases))] + s.reload(before+1)
		case 4, 5, 6, 7: // no player asks for a slot that it has passed, but a viewer may
			url = bases[rand.N(len(bases))] + s.reload(before-1)
		}
		edge, err := s.edge(url)
		mu.Lock()
		defer mu.Unlock()
		if newest = max(newest, edge); err == nil && edge < before {
			back++
		}
		return err
	})
	return back, newest - first
}

func TestViewersOnlyMoveForward(t *testing.T) {
	s := newStage(t, 150*time.Millisecond)
	inner := s.shipped(1, 2)
	outer := s.shippedBefore(strings.TrimPrefix(inner.url, "http://"), s.packager(2).Viewers)
	back, slots := s.stepsBack(s.shipped(0, 1).url, inner.url, outer.url, s.cluster.Viewers(0))
	if back > 0 || slots < 7 {
		t.Errorf("%d answers went backwards, over %d slots", back, slots)
	}
}

func TestAnOrdinaryCacheSendsViewersBack(t *testing.T) {
	s := newStage(t, 0)
	plain := s.start(func(listen string) string { return nginx.Plain(listen, s.packager(0).Viewers) })
	back, _ := s.stepsBack(plain.url)
	if t.Logf("%d answers went backwards", back); back == 0 {
		t.Error("so the test of the shipped configuration proves nothing")
	}
}

func TestTheOriginSeesAboutOneRequestForEachObjectAndSlot(t *testing.T) {
	s := newStage(t, 5*time.Millisecond)
	c := s.shipped(0, 1)
	first, err := s.edge(s.cluster.Viewers(0) + s.playlist)
	rig.Must(t, err)
	folder := "/live/" + s.ch.Name
	polled := []string{s.playlist, folder + "/manifest.mpd", folder + "/master.m3u8", s.playlist + "?start=" + s.ch.Start(first).UTC().Format(time.RFC3339)}
	const viewers, slots = 100, 10
	seen := make([]timeline.Slot, viewers)
	s.crowd(viewers, slots*s.ch.Duration(), func(viewer int) (err error) {
		if viewer%2 == 0 {
			_, err = s.get(c.url + polled[rand.N(len(polled))])
		} else if seen[viewer], err = s.edge(c.url + s.reload(max(seen[viewer], first)+1)); err == nil {
			_, err = s.get(c.url + s.segment(seen[viewer]))
		}
		return err
	})

	counts, all := s.originRequests(c)
	t.Logf("of %d requests, the origin saw %v", all, counts)
	reloads := 0
	for target, n := range counts {
		limit := 1
		switch {
		case slices.Contains(polled, target):
			limit = slots*6/5 + 2 // six periods in five slots, and one more at each end of the run
		case strings.Contains(target, "_HLS_msn"):
			limit, reloads = 3, reloads+n // one for each period in which a viewer joins the wait
		}
		if n > limit {
			t.Errorf("%s reached the origin %d times, want at most %d", target, n, limit)
		}
	}
	if reloads > slots*3/2 {
		t.Errorf("%d blocking reloads reached the origin in %d slots", reloads, slots)
	}
	if len(counts) < 2*slots || all < 10*viewers {
		t.Errorf("only %d requests for %d objects were made", all, len(counts))
	}
}

func TestAnEarlyRequestLeavesNo404Behind(t *testing.T) {
	s := newStage(t, 5*time.Millisecond)
	c, direct := s.shipped(0, 1), s.cluster.Viewers(1)
	edge, err := s.edge(direct + s.playlist)
	rig.Must(t, err)
	edge, err = s.edge(s.cluster.Viewers(0) + s.reload(edge+1))
	rig.Must(t, err)

	status, _, err := rig.Get(t, s.client, c.url+s.segment(edge+3))
	if err != nil || status != http.StatusNotFound {
		t.Fatalf("three slots early: %d, %v", status, err)
	}
	for n := edge + 1; n <= edge+3; n++ { // each is asked for when the one before has come, so it is held
		got, err := s.get(c.url + s.segment(n))
		rig.Must(t, err)
		want, err := s.get(direct + s.segment(n))
		if err != nil || !bytes.Equal(got, want) {
			t.Fatalf("slot %d differs between the cache and another region: %v", n, err)
		}
	}
}

func TestACutOffRegionIsFailedOver(t *testing.T) {
	s := newStage(t, 5*time.Millisecond)
	c := s.shipped(0, 1)
	const viewers = 20
	var seen [viewers]timeline.Slot
	watch := func(length time.Duration) time.Duration {
		var longest [viewers]time.Duration
		s.crowd(viewers, length, func(viewer int) error {
			began, target := time.Now(), s.playlist
			if viewer%2 == 1 && seen[viewer] > 0 {
				target = s.reload(seen[viewer] + 1)
			}
			edge, err := s.edge(c.url + target)
			if err != nil {
				return err
			}
			if edge < seen[viewer] {
				t.Errorf("a viewer went from slot %d back to %d", seen[viewer], edge)
			}
			seen[viewer] = edge
			_, err = s.get(c.url + s.segment(edge))
			longest[viewer] = max(longest[viewer], time.Since(began))
			return err
		})
		return slices.Max(longest[:])
	}
	watch(3 * time.Second)
	heal := s.path.Add(relay.Trouble{Cut: true})
	t.Logf("at the cut, the longest wait for a playlist and its newest segment was %v", watch(12*time.Second))
	if status, _, err := rig.Get(t, s.client, s.cluster.Viewers(0)+"/healthz"); status != http.StatusServiceUnavailable {
		t.Errorf("the cut-off region's /healthz says %d, %v", status, err)
	}

	wait := watch(14 * time.Second) // nginx tries the region again meanwhile
	if t.Logf("later it was %v", wait); wait > 3*s.ch.Duration() {
		t.Error("that is over three segments")
	}
	if behind := s.ch.SlotAt(time.Now()) - 1 - slices.Min(seen[:]); behind > 3 {
		t.Errorf("viewers are %d slots behind", behind)
	}
	heal()
	watch(4 * time.Second)
}

func TestHTTPThroughTheCache(t *testing.T) {
	s := newStage(t, 0)
	c := s.shipped(0, 1)
	edge, err := s.edge(c.url + s.playlist)
	rig.Must(t, err)
	for _, test := range []struct {
		method, target, header string
		status                 int
		want                   string // a header of the answer
	}{
		{"GET", s.playlist, "Accept-Encoding: br, gzip", 200, "Content-Encoding: gzip"},
		{"GET", s.playlist, "Accept-Encoding: gzip;q=0", 200, "Content-Encoding: "},
		{"GET", s.playlist, "Lockstep-Period: nonsense", 400, "Cache-Control: no-store, max-age=0"},
		{"HEAD", s.playlist, "Origin: https://player.example", 200, "Access-Control-Allow-Origin: *"},
		{"OPTIONS", s.playlist, "Origin: https://player.example", 204, "Access-Control-Allow-Headers: *"},
		{"GET", s.segment(edge), "Range: bytes=0-9", 206, "Content-Length: 10"},
		{"GET", s.segment(edge), "If-None-Match: *", 304, "Cache-Control: public, max-age=31536000, immutable"},
		{"GET", "/metrics", "Accept: */*", 404, "Access-Control-Allow-Origin: "},
		{"GET", "/shared", "Accept: */*", 404, "Access-Control-Allow-Origin: "},
	} {
		request, err := http.NewRequestWithContext(t.Context(), test.method, c.url+test.target, nil)
		rig.Must(t, err)
		name, value, _ := strings.Cut(test.header, ": ")
		request.Header.Set(name, value)
		answer, err := s.client.Do(request)
		rig.Must(t, err)
		_, err = io.Copy(io.Discard, answer.Body)
		rig.Must(t, err)
		rig.Must(t, answer.Body.Close())
		if name, value, _ = strings.Cut(test.want, ": "); answer.StatusCode != test.status || answer.Header.Get(name) != value {
			t.Errorf("%+v: got %d %v", test, answer.StatusCode, answer.Header)
		}
	}
}
