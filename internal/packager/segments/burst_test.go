package segments_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"lockstep/internal/base/flight"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/segments"
)

// When a backlog has crossed, every start= playlist lists all of it at once, and viewers who waited ask for it.
func TestABurstOfRewindsAfterAPauseIsServed(t *testing.T) {
	simulate(t, []*store{good(100 * ms)}, func(r *rig) {
		ends := make(chan error, 400)
		for n := range int64(cap(ends)) {
			r.Rewind(r.ref(n), func(_ *segments.Segment, err error) { ends <- err })
		}
		var failures []error
		for range cap(ends) {
			if err := <-ends; err != nil {
				failures = append(failures, err)
			}
		}
		if len(failures) > 0 {
			r.Errorf("%d listed segments were refused: %v", len(failures), failures[0])
		}
	})
}

func TestABurstOfRewindsOfPartsIsServed(t *testing.T) {
	simulate(t, []*store{good(100 * ms)}, func(r *rig) {
		const parts = 2
		trace := func(context.Context) (segments.Ancestry, error) {
			return segments.Ancestry{Choices: slices.Repeat([]outcome.Choice{choice}, parts)}, nil
		}
		ends := make(chan error, 400)
		for n := range int64(cap(ends)) {
			r.Join(segments.Joint{Ref: r.ref(parts * n), Parts: parts}, false, trace, func(_ *segments.Segment, err error) { ends <- err })
		}
		var last error
		for range cap(ends) {
			if err := <-ends; err != nil {
				last = err
			}
		}
		if last != nil {
			r.Errorf("listed segments were refused: %v", last)
		}
	})
}

func TestRewindsUnderWayAreBoundedByTheirBytesAndHoldUpNoLiveRead(t *testing.T) {
	for size, most := range map[uint32]int64{1: 192, 128 << 10: 96, 512 << 10: 24, 8 << 20: 24} {
		simulate(t, []*store{good(never)}, func(r *rig) {
			r.size = size
			ends := make(chan error, 3000)
			for n := range int64(cap(ends)) {
				r.Rewind(r.ref(n), func(_ *segments.Segment, err error) { ends <- err })
			}
			synctest.Wait()
			hung := r.stores[0]
			if got := hung.reads.Load(); got != most {
				r.Errorf("%d reads of %d bytes are under way; want %d", got, size, most)
			}
			r.stores = []*store{good(ms)}
			r.liveTakes(5000, ms)
			for range int64(cap(ends)) - most {
				if err := <-ends; !errors.Is(err, flight.ErrShed) {
					r.Fatalf("a rewind beyond the bound ended with %v", err)
				}
			}
			for range most {
				if err := <-ends; errors.Is(err, flight.ErrShed) {
					r.Errorf("a rewind that was under way ended with %v", err)
				}
			}
		})
	}
}
