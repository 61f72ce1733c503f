package ingest

import (
	"testing"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/slate"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

func TestAnInitSegmentAsksForATenBitSlateOnlyOnceEveryPackagerMakesOne(t *testing.T) {
	grid, _ := timeline.NewGrid(timeline.NewRatio(2, 1), timeline.NewRatio(25, 1), timeline.Ratio{}, 0)
	sent := slate.Track{Grid: grid, Width: 640, Height: 360}.Coded("hevc", 0)
	sent.Like.TenBitSlate = true
	e, err := newEncoding(&config.Channel{}, &config.Track{Kind: config.Video, Grid: grid, Width: 640, Height: 360}, sent.Init())
	if err != nil {
		t.Fatal(err)
	}
	for _, v := range []outcome.Version{outcome.Presented, outcome.Corrected} {
		prompt, _ := e.published(config.GateAt(v), grid.Timescale, 0)
		late, _ := e.published(config.GateAt(v), grid.Timescale, grid.FrameTicks)
		for i, segment := range [][]byte{prompt, late, e.announced(config.GateAt(v))} {
			if in, err := cmaf.ParseInit(segment); err != nil || in.TenBitSlate != (v == outcome.Corrected) {
				t.Errorf("in version %d, init segment %d has TenBitSlate %v: %v", v, i, in.TenBitSlate, err)
			}
		}
	}
}
