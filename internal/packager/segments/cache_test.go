package segments_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/segments"
	"lockstep/internal/plan/config"
)

const (
	ms         = time.Millisecond
	never      = time.Hour
	cacheBytes = 4 << 20
)

var (
	media  = bytes.Repeat([]byte("media"), 20_000)
	choice = outcome.Choice{Value: outcome.Of(media)}
)

// store answers every read alike.
type store struct {
	after      time.Duration
	behind     time.Duration
	status     int
	body       []byte
	peers      map[string]*store // those that it can relay
	runs       *store            // answers for it at /runs; nil if it has no such route
	reads, low atomic.Int64
	cancelled  atomic.Int64
	path       atomic.Pointer[string] // of the last read
}

func good(after time.Duration) *store { return &store{after: after, status: 200, body: media} }

func (s *store) RoundTrip(r *http.Request) (*http.Response, error) {
	s.path.Store(&r.URL.Path)
	if s.reads.Add(1); r.Header.Get("Lockstep-Priority") != "" {
		s.low.Add(1)
	}
	if r.URL.Path == "/runs" {
		s = cmp.Or(s.runs, &store{status: http.StatusNotFound})
	} else if r.URL.Host == "store" && r.URL.Query().Get("digest") != choice.Digest.String() {
		return nil, errors.New("the read does not name its digest")
	}
	if relayed, ok := strings.CutPrefix(r.URL.Path, "/relay/"); ok {
		name, _, _ := strings.Cut(relayed, "/")
		s = cmp.Or(s.peers[name], &store{status: http.StatusBadGateway})
	}
	select {
	case <-time.After(s.after):
		if r.Method == http.MethodHead {
			return &http.Response{StatusCode: s.status, Body: http.NoBody}, nil
		}
		return &http.Response{StatusCode: s.status, Body: io.NopCloser(bytes.NewReader(s.body))}, nil
	case <-r.Context().Done():
		s.cancelled.Add(1)
		return nil, r.Context().Err()
	}
}

type rig struct {
	*testing.T
	*segments.Cache
	ch                     *config.Channel
	stores                 []*store
	owners                 []*store
	kept                   map[outcome.Value][]byte // nil keeps nothing
	isArchived, overloaded bool
	storesOverloaded       bool
	archived               []byte        // nil if the archive has nothing
	hung                   bool          // the archive answers nothing
	elsewhere              timeline.Slot // if set, from here on the archive must ask regions that answer nothing
	lowWatermark           timeline.Slot // the stores know nothing below it
	size                   uint32        // if set, what outcomes give as the size
	heardAt                time.Time     // no outcome is known before this
	unheard                atomic.Bool   // the outcome comes only while the archive is asked
}

func simulate(t *testing.T, stores []*store, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		grid, _ := timeline.NewGrid(timeline.NewRatio(2, 1), timeline.NewRatio(25, 1), timeline.Ratio{}, 0)
		r := &rig{T: t, stores: stores, ch: &config.Channel{Name: "news", Tracks: []config.Track{{Name: "360p", Grid: grid}}}}
		r.Cache = segments.NewCache(t.Context(), r, r, cacheBytes)
		test(r)
		time.Sleep(time.Minute) // for reads that have lost their races to end
	})
}

func (r *rig) Choice(ref segments.Ref) (outcome.Choice, bool) {
	chosen := choice
	chosen.Size = cmp.Or(r.size, chosen.Size)
	return chosen, !r.IsPending(ref) && !r.unheard.Load() && ref.Slot >= r.lowWatermark
}

func (r *rig) Holders(segments.Ref, outcome.Choice) (holders []segments.Holder) {
	for i, s := range r.stores {
		client := &http.Client{Transport: s}
		holders = append(holders, segments.Holder{Name: strings.Repeat("s", i+1), URL: "https://store", Live: client, Low: client, Overloaded: r.storesOverloaded, Behind: s.behind})
	}
	return holders
}

func (r *rig) Owners(segments.Ref) (owners []segments.Holder) {
	for i, s := range r.owners {
		client := &http.Client{Transport: s}
		owners = append(owners, segments.Holder{Name: strings.Repeat("h", i+1), URL: "https://home", Live: client, Low: client, IsOwner: true})
	}
	return owners
}

func (r *rig) IsPending(segments.Ref) bool      { return time.Now().Before(r.heardAt) }
func (r *rig) Overloaded() bool                 { return r.overloaded }
func (r *rig) IsArchived(ref segments.Ref) bool { return r.isArchived && !r.isElsewhere(ref) }

func (r *rig) isElsewhere(ref segments.Ref) bool { return r.elsewhere > 0 && ref.Slot >= r.elsewhere }

func (r *rig) Get(values []outcome.Value, _ func(int64, func([]byte) error) error) (bodies [][]byte) {
	for _, value := range values {
		bodies = append(bodies, r.kept[value])
	}
	return bodies
}

func (r *rig) Put(value outcome.Value, body []byte) {
	if r.kept != nil {
		r.kept[value] = body
	}
}

func (r *rig) Archived(ctx context.Context, ref segments.Ref, nearby bool) ([]byte, error) {
	if nearby && r.isElsewhere(ref) {
		return nil, segments.ErrNotNearby
	}
	if r.hung || r.isElsewhere(ref) {
		<-ctx.Done()
	}
	r.unheard.Store(false)
	if r.archived == nil {
		return nil, errors.New("not archived")
	}
	return r.archived, nil
}

func (r *rig) ref(n timeline.Slot) segments.Ref { return segments.Ref{Channel: r.ch, Slot: n} }

// await starts a load and returns how long it took. A load that succeeds must have the right bytes.
func (r *rig) await(start func(done func(*segments.Segment, error))) (time.Duration, error) {
	began, result := time.Now(), make(chan error, 1)
	start(func(s *segments.Segment, err error) {
		if err == nil && !bytes.Equal(s.Bytes, media) {
			r.Error("the shelf gave out wrong bytes")
		}
		result <- err
	})
	err := <-result
	return time.Since(began), err
}

func (r *rig) live(n timeline.Slot) (time.Duration, error) {
	return r.await(func(done func(*segments.Segment, error)) { r.Live(r.ref(n), choice, done) })
}

func (r *rig) liveTakes(n timeline.Slot, want time.Duration) {
	r.Helper()
	if took, err := r.live(n); err != nil || took != want {
		r.Fatalf("slot %d took %v, want %v; error %v", n, took, want, err)
	}
}

func TestOnlyTheNearestHolderIsAsked(t *testing.T) {
	simulate(t, []*store{good(10 * ms), good(80 * ms)}, func(r *rig) {
		r.liveTakes(1, 10*ms)
		r.liveTakes(1, 0)
		if near, far := r.stores[0].reads.Load(), r.stores[1].reads.Load(); near != 1 || far != 0 {
			t.Errorf("the stores were asked %d and %d times", near, far)
		}
	})
}

func TestABadAnswerMovesOnAtOnce(t *testing.T) {
	flipped := slices.Clone(media)
	flipped[777]++
	for name, bad := range map[string]*store{
		"corrupt": {status: 200, body: flipped}, "short": {status: 200, body: media[1:]},
		"missing": {status: 404}, "busy": {status: 503},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, []*store{bad, good(80 * ms)}, func(r *rig) { r.liveTakes(1, 80*ms) })
		})
	}
}

func TestAPausedStoreCostsOneHedge(t *testing.T) {
	simulate(t, []*store{good(never), good(80 * ms)}, func(r *rig) {
		r.liveTakes(1, 250*ms+80*ms)
		r.liveTakes(2, 80*ms)
		time.Sleep(5 * time.Second)
		synctest.Wait()
		r.stores[0].after = 10 * ms
		r.liveTakes(3, 10*ms)
	})
}

func TestTheOnlyStoreInReachRelaysACopyThatItLacks(t *testing.T) {
	inReach := &store{after: 10 * ms, status: 404, peers: map[string]*store{"sss": good(60 * ms)}}
	simulate(t, []*store{inReach, good(never), good(never)}, func(r *rig) {
		r.liveTakes(1, 10*ms+2*250*ms+60*ms)
		r.liveTakes(2, 10*ms+60*ms)
	})
}

func TestAFailureIsBoundedAndNotRemembered(t *testing.T) {
	simulate(t, []*store{{status: 503}, good(never)}, func(r *rig) {
		if took, err := r.live(1); err == nil || took > 5*time.Second {
			t.Fatalf("after %v the error is %v", took, err)
		}
		synctest.Wait()
		r.stores = []*store{good(10 * ms)}
		r.liveTakes(1, 10*ms)
	})
}

func TestTheArchiveIsTheLastResortAndIsCheckedToo(t *testing.T) {
	simulate(t, []*store{{status: 404}, {status: 410}}, func(r *rig) {
		r.archived = []byte("another segment")
		if _, err := r.live(1); err == nil {
			t.Error("bytes that were never chosen were served")
		}
		r.archived = media
		r.liveTakes(1, 0)
	})
}

func TestARewindUsesAnOutcomeThatCameWhileItAskedTheArchive(t *testing.T) {
	simulate(t, []*store{good(ms)}, func(r *rig) {
		r.unheard.Store(true)
		if _, err := r.await(func(done func(*segments.Segment, error)) { r.Rewind(r.ref(1), done) }); err != nil {
			t.Fatal(err)
		}
	})
}

func TestARewindWaitsForAnOutcomeThatIsPending(t *testing.T) {
	for _, regionIsSilent := range []bool{false, true} {
		simulate(t, []*store{good(ms)}, func(r *rig) {
			r.hung, r.heardAt = regionIsSilent, time.Now().Add(600*ms)
			took, err := r.await(func(done func(*segments.Segment, error)) { r.Rewind(r.ref(1), done) })
			if err != nil || took > 700*ms {
				r.Errorf("with a silent region %t, it takes %v and gets %v", regionIsSilent, took, err)
			}
		})
	}
}

func TestAPendingOutcomeHoldsUpNothingThatIsArchived(t *testing.T) {
	simulate(t, nil, func(r *rig) {
		r.archived, r.heardAt = media, time.Now().Add(never)
		took, err := r.await(func(done func(*segments.Segment, error)) { r.Rewind(r.ref(1), done) })
		if err != nil || took > 0 {
			r.Errorf("it takes %v and gets %v", took, err)
		}
	})
}

func TestRewindsAndRecordingEvictNothingLive(t *testing.T) {
	simulate(t, []*store{good(ms)}, func(r *rig) {
		r.liveTakes(5000, ms)
		const many = 4 * cacheBytes / 100_000
		for n := range timeline.Slot(many) {
			_, rewindErr := r.await(func(done func(*segments.Segment, error)) { r.Rewind(r.ref(n), done) })
			bodies, recordErr := r.Record(r.Context(), []segments.Decided{{Ref: r.ref(1000 + n), Choice: choice}}, nil)
			if err := errors.Join(rewindErr, recordErr); err != nil || !bytes.Equal(bodies[0], media) {
				t.Fatalf("slot %d: %v", n, err)
			}
		}
		if r.Cached(r.ref(5000), true) == nil || r.Cached(r.ref(1000), false) != nil || r.Used() > cacheBytes {
			t.Errorf("the wrong segments are kept, in %d bytes", r.Used())
		}
		if low := r.stores[0].low.Load(); low != 2*many {
			t.Errorf("%d reads had low priority, want %d", low, 2*many)
		}
	})
}

func TestHotSegmentsGetABoundedNumberOfMirrors(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("mirrors need memfd")
	}
	simulate(t, []*store{good(ms)}, func(r *rig) {
		var hot []*segments.Segment
		for n := range timeline.Slot(12) {
			r.liveTakes(n, ms)
			for range 20 {
				r.Cached(r.ref(n), true)
			}
			synctest.Wait()
			segment := r.Cached(r.ref(n), false)
			mirrored, err := io.ReadAll(io.NewSectionReader(segment.Mirror(), 0, 1<<20))
			if err != nil || !bytes.Equal(mirrored, media) {
				t.Fatalf("the mirror has %d bytes: %v", len(mirrored), err)
			}
			hot = append(hot, segment)
		}
		if open := len(slices.DeleteFunc(hot, func(s *segments.Segment) bool { return s.Mirror() == nil })); open != cacheBytes>>20 {
			t.Errorf("%d mirrors are open, want one for each MiB", open)
		}
	})
}
