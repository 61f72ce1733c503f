package packager

import (
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
)

func TestStatusCountsTheWindowsGapsAndThoseAtItsEnd(t *testing.T) {
	r := newRig(nil)
	r.hear("a", r.body(&wire.Init{Bytes: []byte("moov")}))
	for i, want := range []struct {
		media bool
		gaps  int
		blank int64
	}{{true, 0, 0}, {false, 1, 1}, {false, 2, 2}, {true, 2, 0}, {true, 2, 0}, {false, 3, 1}, {true, 3, 0}, {true, 2, 0}, {true, 1, 0}} {
		row := gaps(100+timeline.Slot(i), 101+timeline.Slot(i))
		if want.media {
			row.Tracks[0].Value = outcome.Of([]byte("x"))
		}
		r.hear("a", r.body(row))
		if got := r.Status(start).Channels[0]; got.Gaps != want.gaps || got.Blank != want.blank {
			t.Errorf("after %d slots it is %+v", i+1, got)
		}
	}
}
