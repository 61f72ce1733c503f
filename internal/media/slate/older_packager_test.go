package slate

import (
	"bytes"
	"testing"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
)

// A packager of 1de96a6f reads an init segment as this release does, but for TenBitSlate.
func TestAnOlderPackagerMakesTheSameSlateOfWhatAStoreSavesBehindTheGate(t *testing.T) {
	grid, _ := timeline.NewGrid(timeline.NewRatio(2, 1), timeline.NewRatio(25, 1), timeline.Ratio{}, 0)
	blank := Track{Grid: grid, Width: 640, Height: 360}
	for _, tenBits := range []bool{false, true} {
		sent := blank.Coded("hevc", 0)
		sent.Like.TenBitSlate = tenBits
		saved, _ := cmaf.Canonical(sent.Init(), grid.Timescale, 0)
		newer, err := cmaf.ParseInit(cmaf.WithEightBitSlate(saved))
		if err != nil {
			t.Fatal(err)
		}
		older := newer
		older.TenBitSlate = false
		if a, b := blank.Following(older), blank.Following(newer); !bytes.Equal(a.Init(), b.Init()) || !bytes.Equal(a.Segment(1), b.Segment(1)) {
			t.Errorf("the two releases' slates differ; 10 bits: %v", tenBits)
		}
	}
}
