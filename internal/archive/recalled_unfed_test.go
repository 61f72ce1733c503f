package archive

import (
	"testing"

	"lockstep/internal/archive/audit"
	"lockstep/internal/media/slate"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/presentation"
)

func TestARecoveryConfirmsTheFormatOfANeverFedTrack(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.endAfter(2)
		w.gap = func(int, timeline.Slot) bool { return true }
		named := presentation.Record{Version: outcome.Newest}
		assumed, err := presentation.NewFormat(w.ch, 0, w.ch.First, presentation.Assumed, slate.Track{Grid: w.ch.Tracks[0].Grid, Width: 320, Height: 180}.Init())
		w.must(err)
		named.Add(assumed)
		w.record = func(timeline.Slot) []byte { return named.Encode() }
		w.start("a1", "b1", "c1")
		w.run(5 * spanTime)
		recorded, _, err := audit.Recorded(w.t.Context(), w.cluster, w, w.ch)
		w.must(err)
		record, err := presentation.Decode([]byte(recorded.Presentation))
		w.must(err)
		if f, _ := record.At(0, w.ch.End); f.Source != presentation.Agreed || f.Digest != assumed.Digest {
			w.t.Errorf("its format is %s, from source %d", f.Digest, f.Source)
		}
	})
}
