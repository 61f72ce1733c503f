package segments_test

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/packager/segments"
)

func (r *rig) rewindTakes(n timeline.Slot, most time.Duration) {
	r.Helper()
	if took, err := r.await(func(done func(*segments.Segment, error)) { r.Rewind(r.ref(n), done) }); err != nil || took > most {
		r.Errorf("slot %d took %v, want at most %v; error %v", n, took, most, err)
	}
}

func TestARewindTurnsToTheArchiveAtTheFirstLetdown(t *testing.T) {
	for name, c := range map[string]struct {
		first *store
		most  time.Duration
	}{
		"freed": {&store{status: 404}, 0}, "sick": {&store{status: 503}, 0}, "cut off": {good(never), 750 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, []*store{c.first, good(never), good(never)}, func(r *rig) {
				r.archived = media
				r.rewindTakes(1, c.most)
			})
		})
	}
}

func TestAHungArchiveHoldsUpNoRewindThatAStoreCanServe(t *testing.T) {
	simulate(t, []*store{{status: 404}, good(10 * ms)}, func(r *rig) {
		r.hung, r.lowWatermark = true, 5000
		for n := range timeline.Slot(400) {
			r.Rewind(r.ref(n), func(*segments.Segment, error) {})
		}
		for n := range timeline.Slot(100) {
			r.rewindTakes(r.lowWatermark+n, 10*ms)
		}
		time.Sleep(time.Minute)
	})
}

func TestReadsThatLeaveACutOffRegionTakeNoTurnOfItsOwnArchive(t *testing.T) {
	ignore := func(*segments.Segment, error) {}
	for name, c := range map[string]struct {
		crowd        func(*rig, segments.Ref)
		isArchived   bool
		lowWatermark timeline.Slot
	}{
		"live, at a home":            {func(r *rig, ref segments.Ref) { r.Live(ref, choice, ignore) }, true, 0},
		"live, at a guest":           {func(r *rig, ref segments.Ref) { r.Live(ref, choice, ignore) }, false, 0},
		"rewinds, at a home":         {func(r *rig, ref segments.Ref) { r.Rewind(ref, ignore) }, true, 0},
		"rewinds, below their floor": {func(r *rig, ref segments.Ref) { r.Rewind(ref, ignore) }, false, 100},
		"rewinds past its retention": {func(r *rig, ref segments.Ref) { r.Rewind(ref, ignore) }, false, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, []*store{good(never)}, func(r *rig) {
				r.archived, r.elsewhere, r.isArchived, r.lowWatermark = media, 100, c.isArchived, c.lowWatermark
				for n := range timeline.Slot(60) {
					c.crowd(r, r.ref(r.elsewhere+n))
				}
				time.Sleep(time.Second)
				r.rewindTakes(1, 750*ms)
				time.Sleep(time.Minute)
			})
		})
	}
}
