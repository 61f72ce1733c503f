package segments_test

import (
	"bytes"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/segments"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// small is the bytes of a small segment, which differ from slot to slot.
func small(n timeline.Slot) []byte { return bytes.Repeat([]byte{byte(n)}, 1000+int(n)) }

// smallStore has every small segment.
type smallStore struct {
	runs store // how it answers a run, but for the body

	mu    sync.Mutex
	asked map[string]int // by the path's first word
}

func (s *smallStore) RoundTrip(r *http.Request) (*http.Response, error) {
	answer := &store{after: 5 * ms, status: http.StatusOK}
	run, err := wire.ParseRun(r.URL.Query().Get("copies"))
	word := "copies"
	if err == nil {
		word, answer.after, answer.status = "runs", s.runs.after, s.runs.status
		for _, c := range run {
			answer.body = append(answer.body, small(c.Slot)...)
		}
		answer.body = slices.Concat(s.runs.body, answer.body)
	}
	for n := range timeline.Slot(100) {
		if outcome.Of(small(n)).Digest.String() == r.URL.Query().Get("digest") {
			answer.body = small(n)
		}
	}
	s.mu.Lock()
	s.asked[word]++
	s.mu.Unlock()
	plain, _ := http.NewRequestWithContext(r.Context(), http.MethodGet, "https://any/", nil)
	return answer.RoundTrip(plain)
}

type smallSources struct {
	*rig
	near, far *smallStore
}

func (s smallSources) Holders(segments.Ref, outcome.Choice) []segments.Holder {
	return []segments.Holder{
		{Name: "near", Site: 0, URL: "https://store", Live: &http.Client{Transport: s.near}},
		{Name: "far", Site: 1, URL: "https://store", Live: &http.Client{Transport: s.far}},
	}
}

func TestSmallLiveSegmentsShareARequest(t *testing.T) {
	const wanted = 40
	for name, c := range map[string]struct {
		near         *store
		voters       outcome.SiteSet
		runs, copies int // at most, at both stores; the first after a lull may go alone
		took         time.Duration
	}{
		"the nearest has them":    {&store{after: 5 * ms, status: 200}, 0b011, 1, 1, 15 * ms},
		"it did not vote":         {&store{after: 5 * ms, status: 404}, 0b110, 2, 2, 30 * ms},
		"it voted, and lacks one": {&store{after: 5 * ms, status: 404}, 0b011, 1, wanted, 20 * ms},
		"it sends other bytes":    {&store{after: 5 * ms, status: 200, body: []byte{0}}, 0b011, 2, 2, 20 * ms},
		"it is paused":            {&store{after: never}, 0b011, 2, 2, 265 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, nil, func(r *rig) {
				near, far := &smallStore{asked: map[string]int{}}, &smallStore{asked: map[string]int{}}
				near.runs.after, near.runs.status, near.runs.body = c.near.after, c.near.status, c.near.body
				far.runs.after, far.runs.status = 5*ms, http.StatusOK
				cache, began := segments.NewCache(r.Context(), smallSources{r, near, far}, r, cacheBytes), time.Now()
				var loads sync.WaitGroup
				for n := range timeline.Slot(wanted) {
					loads.Add(1)
					cache.Live(r.ref(n), outcome.Choice{Value: outcome.Of(small(n)), Holders: c.voters}, func(s *segments.Segment, err error) {
						defer loads.Done()
						if err != nil || !bytes.Equal(s.Bytes, small(n)) {
							t.Errorf("slot %d has other bytes, or none: %v", n, err)
						}
					})
					time.Sleep(ms / 10)
				}
				loads.Wait()
				synctest.Wait()
				runs, copies := near.asked["runs"]+far.asked["runs"], near.asked["copies"]+far.asked["copies"]
				if took := time.Since(began); runs > c.runs || copies > c.copies || took > c.took {
					t.Errorf("%d runs and %d single reads took %v", runs, copies, took)
				}
			})
		})
	}
}

func TestAWatchedRowIsOneRequestThatItsViewersWaitFor(t *testing.T) {
	const tracks = 6
	for name, c := range map[string]struct {
		status, runs, copies int
		protect              config.Protection
	}{
		"the store has them all": {status: http.StatusOK, runs: 1},
		"it lacks one":           {status: http.StatusNotFound, runs: 1, copies: tracks},
		"they are protected":     {status: http.StatusOK, runs: 1, protect: config.Protection{Keys: config.BuiltInKeys}},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, nil, func(r *rig) {
				r.ch.Segment, r.ch.Tracks, r.ch.Protect = timeline.NewRatio(2, 1), slices.Repeat(r.ch.Tracks, tracks), c.protect
				near := &smallStore{asked: map[string]int{}}
				near.runs.after, near.runs.status = 5*ms, c.status
				cache := segments.NewCache(r.Context(), smallSources{r, near, near}, r, cacheBytes)
				chosen := func(n timeline.Slot) outcome.Choice {
					return outcome.Choice{Value: outcome.Of(small(n)), Holders: 0b011}
				}
				view := func(n timeline.Slot) {
					var loads sync.WaitGroup
					loads.Add(tracks)
					for track := range tracks {
						cache.Live(segments.Ref{Channel: r.ch, Track: track, Slot: n}, chosen(n), func(s *segments.Segment, err error) {
							defer loads.Done()
							if err != nil || !bytes.Equal(s.Bytes, small(n)) {
								t.Errorf("track %d of slot %d has other bytes, or none: %v", track, n, err)
							}
						})
					}
					loads.Wait()
				}
				view(1)
				time.Sleep(2 * time.Second)
				clear(near.asked)
				cache.Expect(r.ch, outcome.Row{From: 2, To: 3, Tracks: slices.Repeat([]outcome.Choice{chosen(2)}, tracks)})
				if r.ch.Protected() {
					synctest.Wait() // for it to find that no other packager encrypts them
				}
				view(2)
				if near.asked["runs"] != c.runs || near.asked["copies"] != c.copies {
					t.Errorf("the store was asked for %v", near.asked)
				}
			})
		})
	}
}
