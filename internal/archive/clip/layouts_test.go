package clip

import (
	"testing"

	"lockstep/internal/media/slate"
	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

func TestAClipsSoundHasOneDescriptionWhateverItsLayouts(t *testing.T) {
	r := newRecording("xx")
	sound := r.Channel.Tracks[len(r.Channel.Tracks)-1]
	r.Channel.Tracks, r.Inits = []config.Track{sound}, nil
	for slot, channels := range []int{6, 8} {
		r.Rows[slot].Tracks = r.Rows[slot].Tracks[:1]
		r.describeAs(slot, 0, slate.Track{Grid: sound.Grid}.Coded("aac", channels).Init())
	}
	if count := be.Uint32(r.exported(t, "mdia", "minf", "stbl", "stsd")[4:]); count != 1 {
		openbug.Expect(t, "clip-keeps-two-layouts", "has 2 layouts").Errorf("one track has %d layouts of sound", count)
	}
}
