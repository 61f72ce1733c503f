package segments_test

import (
	"bytes"
	"net/http"
	"slices"
	"testing"
	"time"

	"lockstep/internal/packager/segments"
	"lockstep/internal/protocol/wire"
)

func (r *rig) decided(count int) (run []segments.Decided) {
	for n := range int64(count) {
		run = append(run, segments.Decided{Ref: r.ref(n), Choice: choice})
	}
	return run
}

// records checks that a run of five comes whole, and how often each store has been asked by then.
func (r *rig) records(reads ...int64) {
	r.Helper()
	bodies, err := r.Record(r.Context(), r.decided(5), new(segments.Scratch))
	if err != nil || len(bodies) != 5 || !bytes.Equal(bytes.Join(bodies, nil), bytes.Repeat(media, 5)) {
		r.Fatalf("%d segments came, or wrong ones: %v", len(bodies), err)
	}
	for i, s := range r.stores {
		if s.reads.Load() != reads[i] {
			r.Errorf("store %d was asked %d times, want %d", i, s.reads.Load(), reads[i])
		}
	}
}

func withRun(s *store, run ...[]byte) *store {
	s.runs = &store{status: http.StatusOK, body: bytes.Join(run, nil)}
	return s
}

func TestARunIsOneRequestForWhatIsNotInMemory(t *testing.T) {
	simulate(t, []*store{withRun(good(ms), media, media, media, media), good(ms)}, func(r *rig) {
		r.liveTakes(2, ms)
		r.records(2, 0)
	})
}

func TestARunWithOneWrongSegmentComesFromTheNextStore(t *testing.T) {
	wrong := withRun(good(ms), media, media, media, bytes.ToUpper(media), media)
	simulate(t, []*store{wrong, withRun(good(ms), media, media, media, media, media)}, func(r *rig) { r.records(1, 1) })
}

func TestARunThatNoStoreServesComesSegmentBySegment(t *testing.T) {
	simulate(t, []*store{good(ms), good(ms)}, func(r *rig) { r.records(6, 1) })
}

func TestTheStartOfARunIsTakenIfItEndsWithASegment(t *testing.T) {
	simulate(t, []*store{withRun(good(ms), media, media), good(ms)}, func(r *rig) {
		bodies, err := r.Record(r.Context(), r.decided(5), new(segments.Scratch))
		reads := r.stores[0].reads.Load() + r.stores[1].reads.Load()
		if err != nil || len(bodies) != 2 || !bytes.Equal(bodies[0], media) || !bytes.Equal(bodies[1], media) || reads != 1 {
			t.Errorf("%d segments came of %d reads: %v", len(bodies), reads, err)
		}
	})
	for _, cutOff := range [][]byte{nil, media[1:], slices.Concat(media, media[:9]), bytes.ToUpper(media)} {
		simulate(t, []*store{withRun(good(ms), cutOff), withRun(good(ms), media, media, media, media, media)}, func(r *rig) { r.records(1, 1) })
	}
}

func TestOnlyLiveReadsGoToAStoreThatIsFurtherBehindThanAnother(t *testing.T) {
	for _, c := range []struct {
		nearest, farther time.Duration
		reads            []int64
	}{
		{100 * ms, 0, []int64{1, 0}},
		{200 * ms, 0, []int64{0, 1}},
		{time.Second, 900 * ms, []int64{1, 0}},
		{time.Second, 500 * ms, []int64{0, 1}},
	} {
		stores := []*store{withRun(good(ms), slices.Repeat(media, 5)), withRun(good(9*ms), slices.Repeat(media, 5))}
		stores[0].behind, stores[1].behind = c.nearest, c.farther
		simulate(t, stores, func(r *rig) {
			r.records(c.reads...)
			r.liveTakes(7, ms)
		})
	}
}

func TestAStoreThatIsBehindIsAskedIfNoOtherDelivers(t *testing.T) {
	behind := withRun(good(ms), slices.Repeat(media, 5))
	behind.behind = time.Second
	simulate(t, []*store{behind, good(ms)}, func(r *rig) { r.records(1, 1) })
}

func TestARunIsBoundedInBytesAndInSegments(t *testing.T) {
	simulate(t, nil, func(r *rig) {
		for size, want := range map[uint32]int{1: wire.MaxRun, 400_000: 10, wire.MaxRunBytes + 1: 1} {
			all := r.decided(100)
			for i := range all {
				all[i].Choice.Size = size
			}
			if got := len(segments.Run(all)); got != want {
				r.Errorf("a run has %d segments of %d bytes, want %d", got, size, want)
			}
		}
	})
}
