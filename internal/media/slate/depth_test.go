package slate

import (
	"bytes"
	"testing"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
)

func TestOnlyAnInitSegmentThatSaysSoHasATenBitSlate(t *testing.T) {
	grid, _ := timeline.NewGrid(timeline.NewRatio(2, 1), timeline.NewRatio(25, 1), timeline.Ratio{}, 0)
	blank := Track{Grid: grid, Width: 640, Height: 360}
	eight, ten := blank.Coded("hevc", 0), blank.Coded("hevc", 0)
	ten.Like.TenBitSlate = true
	unstated := ten.Init() // as an earlier release has stored Main 10
	stated, _ := cmaf.Canonical(unstated, grid.Timescale, 0)
	main, _ := cmaf.Canonical(eight.Init(), grid.Timescale, 0)
	for init, want := range map[string]Track{string(unstated): eight, string(stated): ten, string(main): eight} {
		like, err := cmaf.ParseInit([]byte(init))
		got := blank.Following(like)
		if err != nil || !bytes.Equal(got.Init(), want.Init()) || !bytes.Equal(got.Segment(1), want.Segment(1)) {
			t.Errorf("%s, with TenBitSlate %v, has the wrong slate: %v", like.Codec, like.TenBitSlate, err)
		}
	}
}
