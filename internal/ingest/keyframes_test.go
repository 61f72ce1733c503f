package ingest

import (
	"slices"
	"testing"

	"lockstep/internal/media/cmaf"
)

func TestACopyRecordsTheKeyframesAtWhichItCanBeCut(t *testing.T) {
	r := newRig(t, true)
	g := r.ch.Tracks[video].Grid
	n := r.ch.SlotAt(r.Now().Wall)
	samples := changed(pictures(g.FirstFrame(n), g.FirstFrame(n+1)), func(i int, s *cmaf.Sample) {
		s.Sync = s.Sync || i == 12 || i == 30 || i == 45
		switch i { // the group that starts at 30 is open
		case 30:
			s.Offset = 1001
		case 31:
			s.Offset = -1001
		}
	})
	r.put(video, fragments(samples, 10))
	if got := slices.Collect(r.saved[0].keyframes.Each); !slices.Equal(got, []int64{12, 45}) {
		t.Errorf("it can be cut at %v", got)
	}
}
