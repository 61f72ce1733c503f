package ingest

import (
	"crypto/sha256"
	"fmt"
	"os"
	"testing"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/slate"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

func TestAnInitSegmentAsksForATenBitSlateOnEitherSideOfTheGate(t *testing.T) {
	grid, _ := timeline.NewGrid(timeline.NewRatio(2, 1), timeline.NewRatio(25, 1), timeline.Ratio{}, 0)
	sent := slate.Track{Grid: grid, Width: 640, Height: 360}.Coded("hevc", 0)
	sent.Like.TenBitSlate = true
	e, err := newEncoding(&config.Channel{}, &config.Track{Kind: config.Video, Grid: grid, Width: 640, Height: 360}, sent.Init())
	if err != nil {
		t.Fatal(err)
	}
	for _, v := range []outcome.Version{outcome.OldestPeer, outcome.Newest} {
		prompt, _ := e.published(config.GateAt(v), 0)
		late, _ := e.published(config.GateAt(v), grid.FrameTicks)
		for i, segment := range [][]byte{prompt, late, e.announced(config.GateAt(v))} {
			if in, err := cmaf.ParseInit(segment); err != nil || !in.TenBitSlate {
				t.Errorf("in version %d, init segment %d has TenBitSlate %v: %v", v, i, in.TenBitSlate, err)
			}
		}
	}
}

func TestAColourThatTheLastReleaseMissesIsStatedOnlyOnceTheGateOpens(t *testing.T) {
	const released = "a0fdcabbc7c221b828bdb7bd8b2c227e2f8c0e1c5724ac48911b07848819b4e7" // the canonical form that c35a30af gives it
	grid, _ := timeline.NewGrid(timeline.NewRatio(2, 1), timeline.NewRatio(50, 1), timeline.Ratio{}, 50000)
	sent, _ := os.ReadFile("../media/cmaf/testdata/sub-layers-pq.init")
	e, err := newEncoding(&config.Channel{}, &config.Track{Kind: config.Video, Grid: grid, Width: 1920, Height: 1080}, sent)
	if err != nil {
		t.Fatal(err)
	}
	if got := fmt.Sprintf("%x", sha256.Sum256(e.announced(config.GateAt(outcome.Corrected)))); got != released {
		t.Errorf("beside c35a30af, its digest is %s", got)
	}
	for _, v := range []outcome.Version{outcome.Corrected, outcome.Recorded} {
		for _, delay := range []int64{0, grid.FrameTicks} {
			segment, _ := e.published(config.GateAt(v), delay)
			if in, err := cmaf.ParseInit(segment); err != nil || in.Colour.Transfer != 16 || in.ColourWasMissed != (v == outcome.Corrected) {
				t.Errorf("in version %d, it is published as %+v: %v", v, in, err)
			}
		}
	}
}
