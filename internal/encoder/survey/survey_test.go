package survey

import (
	"testing"
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

func TestTheRateIsFoundThroughRoundingAndAHole(t *testing.T) {
	for _, text := range []string{"24000/1001", "24", "25", "30000/1001", "30", "50", "60000/1001", "60"} {
		rate, _ := timeline.ParseRatio(text)
		frame := timeline.NewRatio(rate.Den, rate.Num)
		var steps []time.Duration
		for k := range frame.Into(length) {
			steps = append(steps, frame.Times(k+1).Round(time.Millisecond)-frame.Times(k).Round(time.Millisecond))
		}
		if got := rateOf(append(steps, 300*time.Millisecond)); got != rate {
			t.Errorf("%s is taken for %s", rate, got)
		}
	}
}

func TestTheOffsetPutsAPictureOnTheGridAndOnTime(t *testing.T) {
	grid, _ := timeline.NewGrid(timeline.NewRatio(2, 1), timeline.NewRatio(30000, 1001), timeline.Ratio{}, 0)
	picture, arrived := mpegts.Unit{DTS: timeline.PTSWrap - 1000, PTS: 5006}, 500_000*time.Hour+12*time.Millisecond
	offset := Feed{prompt: picture, promptAt: time.Unix(0, 0).Add(arrived)}.Offset(grid)
	shown, decoded := (picture.PTS + offset).Unwrap(arrived), (picture.DTS + offset).Unwrap(arrived)
	if shown != grid.FrameTime(grid.NearestFrame(shown)) || (decoded-arrived).Abs() > 17*time.Millisecond {
		t.Errorf("a picture that came at %s is decoded at %s and shown at %s", arrived, decoded, shown)
	}
}

func TestTheRateIsFoundWhenFewPicturesHaveTimestamps(t *testing.T) {
	var steps stepper
	stream := &mpegts.Stream{Type: 2}
	for i := range timeline.PTS(50) {
		steps.take(mpegts.Unit{Stream: stream, Timed: i%12 == 0, DTS: i * 3600, Data: []byte{0, 0, 1, 0, 0, 0x17, 0xff}})
	}
	if got := rateOf(steps.frames); got != timeline.NewRatio(25, 1) {
		t.Errorf("25 is taken for %s", got)
	}
}
