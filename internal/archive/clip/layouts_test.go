package clip

import (
	"errors"
	"strings"
	"testing"

	"lockstep/internal/media/slate"
	"lockstep/internal/plan/config"
)

func TestSoundThatNeedsTwoDescriptionsIsRefusedUnlessAskedFor(t *testing.T) {
	r := newRecording("xx")
	sound := r.Channel.Tracks[len(r.Channel.Tracks)-1]
	r.Channel.Tracks, r.Inits = []config.Track{sound}, nil
	for slot, channels := range []int{6, 8} {
		r.Rows[slot].Tracks = r.Rows[slot].Tracks[:1]
		r.describeAs(slot, 0, slate.Track{Grid: sound.Grid}.Coded("aac", channels).Init())
	}
	req := r.request(t)
	if _, err := Export(t.Context(), req, new(memoryFile)); !errors.As(err, new(Refusal)) || !strings.Contains(err.Error(), "from 6 channels to 8") {
		t.Errorf("it gives %v", err)
	}
	req.MixedLayouts = true
	if _, err := Export(t.Context(), req, new(memoryFile)); err != nil {
		t.Errorf("when asked, it gives %v", err)
	}
}
