package archive

import (
	"bytes"
	"testing"

	"lockstep/internal/archive/audit"
	"lockstep/internal/media/slate"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/presentation"
)

func TestARecoveryFindsAFormatThatBeganInTheLastArchivedSlots(t *testing.T) {
	t.Parallel()
	for _, gapsAfter := range []timeline.Slot{0, 1} {
		inWorld(t, func(w *world) {
			w.endAfter(2)
			changed := w.ch.End - 2
			w.gap = func(_ int, n timeline.Slot) bool { return n >= w.ch.End-gapsAfter }
			w.init = func(n timeline.Slot) []byte {
				const hevc slate.Format = 2
				track := slate.Track{Grid: w.ch.Tracks[0].Grid, Width: 320, Height: 180}
				if n >= changed {
					track, _ = track.In(hevc)
				}
				return track.Init()
			}
			var named presentation.Record
			first, err := presentation.NewFormat(w.ch, 0, w.ch.First, presentation.Published, w.init(w.ch.First))
			w.must(err)
			named.Add(first)
			w.record = func(timeline.Slot) []byte { return named.Encode() }
			w.start("a1", "b1", "c1")
			w.run(5 * spanTime)
			recorded, _, err := audit.Recorded(w.t.Context(), w.cluster, w, w.ch)
			w.must(err)
			record, err := presentation.Decode([]byte(recorded.Presentation))
			w.must(err)
			for _, n := range []timeline.Slot{changed - 1, changed, w.ch.End} {
				if f, _ := record.At(0, n); !bytes.Equal(f.Init, w.init(n)) {
					w.t.Errorf("with %d gaps after it, the format of slot %d is that from %d", gapsAfter, n, f.From)
				}
			}
		})
	}
}
