package segments_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/packager/segments"
	"lockstep/internal/plan/config"
)

func TestAProxyPassesOverAnOwnerAfterASecond(t *testing.T) {
	for name, c := range map[string]struct {
		owners     []*store
		took       time.Duration
		storeReads int64
	}{
		"well":         {[]*store{good(900 * ms), good(ms)}, 900 * ms, 0},
		"first hangs":  {[]*store{good(never), good(ms)}, time.Second + ms, 0},
		"first is old": {[]*store{{status: http.StatusNotFound}, good(ms)}, ms, 0},
		"first lies":   {[]*store{{status: http.StatusOK, body: bytes.ToUpper(media)}, good(ms)}, ms, 0},
		"both hang":    {[]*store{good(never), good(never)}, 2*time.Second + ms, 1},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, []*store{good(ms)}, func(r *rig) {
				r.owners, r.kept = c.owners, map[outcome.Value][]byte{}
				r.liveTakes(1, c.took)
				if r.Resize(0); r.stores[0].reads.Load() != c.storeReads || int64(len(r.kept)) != c.storeReads {
					r.Errorf("the store was asked %d times, and %d segments are kept", r.stores[0].reads.Load(), len(r.kept))
				}
			})
		})
	}
}

func TestTheArchiveAndRewindsTakeWhatViewersHadFetched(t *testing.T) {
	simulate(t, []*store{good(ms)}, func(r *rig) {
		r.kept = map[outcome.Value][]byte{}
		r.liveTakes(1, ms)
		r.Resize(0)
		r.rewindTakes(1, 0)
		r.records(1)
	})
}

func TestWhatIsRecordedFromTheCacheIsNeverSpooled(t *testing.T) {
	simulate(t, []*store{good(ms)}, func(r *rig) {
		r.kept = map[outcome.Value][]byte{}
		r.liveTakes(1, ms)
		_, err := r.Record(r.Context(), []segments.Decided{{Ref: r.ref(1), Choice: choice}}, nil)
		if r.Resize(0); err != nil || len(r.kept) != 0 || r.stores[0].reads.Load() != 1 {
			r.Errorf("%d are kept after %d reads; error %v", len(r.kept), r.stores[0].reads.Load(), err)
		}
	})
}

func TestARewindOfWhatIsArchivedStaysInTheRegion(t *testing.T) {
	simulate(t, []*store{good(ms)}, func(r *rig) {
		r.isArchived, r.archived = true, media
		if r.rewindTakes(1, 0); r.stores[0].reads.Load() != 0 {
			r.Error("a store was asked")
		}
		r.hung = true
		r.rewindTakes(2, time.Second)
	})
}

func TestOnlyWatchedTracksAreFetchedAhead(t *testing.T) {
	simulate(t, []*store{good(40 * ms)}, func(r *rig) {
		r.ch.Segment.Num, r.ch.Segment.Den = 2, 1
		listed := func(n int64) {
			r.Expect(r.ch, outcome.Row{From: n, To: n + 1, Tracks: []outcome.Choice{choice}})
			time.Sleep(30 * ms)
		}
		listed(1)
		r.liveTakes(1, 40*ms)
		listed(2)
		r.liveTakes(2, 10*ms)
		time.Sleep(5 * time.Second)
		listed(3)
		r.liveTakes(3, 40*ms)
	})
}

func TestUnderOverloadRewindsKeepASmallShareAndLiveReadsAll(t *testing.T) {
	simulate(t, []*store{good(100 * ms)}, func(r *rig) {
		r.overloaded = true
		ends := make(chan error, 20)
		for n := range int64(cap(ends)) {
			r.Rewind(r.ref(n), func(_ *segments.Segment, err error) { ends <- err })
		}
		synctest.Wait()
		r.liveTakes(99, 100*ms)
		for due := 2; due <= cap(ends); due += 2 {
			if synctest.Wait(); len(ends) != due {
				r.Fatalf("%d rewinds have ended, and not %d", len(ends), due)
			}
			time.Sleep(100 * ms)
		}
		for range cap(ends) {
			if err := <-ends; err != nil {
				r.Error(err)
			}
		}
	})
}

func TestAnOwnerRefusesWhatNamesNoSegment(t *testing.T) {
	simulate(t, []*store{good(ms)}, func(r *rig) {
		mux := http.NewServeMux()
		mux.Handle(segments.ProxyPattern, r.Proxies(func(name string) *config.Channel { return map[string]*config.Channel{"news": r.ch}[name] }))
		owner := good(0)
		r.owners = []*store{owner}
		r.liveTakes(7, 0)
		asked := *owner.path.Load()
		for path, want := range map[string]int{
			asked:                                     http.StatusOK,
			asked[:len(asked)-4]:                      http.StatusBadRequest,
			strings.Replace(asked, "news", "old", 1):  http.StatusBadRequest,
			strings.Replace(asked, "/0/", "/1/", 1):   http.StatusBadRequest,
			strings.Replace(asked, "/7/", "/now/", 1): http.StatusBadRequest,
		} {
			r.Resize(0)
			answer := httptest.NewRecorder()
			mux.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, path, nil))
			if answer.Code != want || want == http.StatusOK && !bytes.Equal(answer.Body.Bytes(), media) {
				r.Errorf("%s: got %d, want %d", path, answer.Code, want)
			}
		}
		if owner.reads.Load() != 1 {
			r.Error("a guest's request went on to another home")
		}
	})
}

func TestAnOperatorGetsOnlyWhatAPackagerHasItself(t *testing.T) {
	simulate(t, []*store{good(ms)}, func(r *rig) {
		expect := func(status int) {
			mux, answer := http.NewServeMux(), httptest.NewRecorder()
			mux.Handle(segments.HeldPattern, r.Held(func(string) *config.Channel { return r.ref(1).Channel }))
			mux.ServeHTTP(answer, httptest.NewRequestWithContext(r.Context(), http.MethodGet, segments.HeldPath(r.ref(1), choice.Value), nil))
			if answer.Code != status || status == http.StatusOK && !bytes.Equal(answer.Body.Bytes(), media) {
				r.Errorf("it answers %d %q; want %d", answer.Code, answer.Body, status)
			}
		}
		r.kept = map[outcome.Value][]byte{}
		expect(http.StatusNotFound)
		r.liveTakes(1, ms)
		expect(http.StatusOK)
		r.Resize(0)
		expect(http.StatusOK)
	})
}
