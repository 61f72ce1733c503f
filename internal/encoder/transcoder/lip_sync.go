package transcoder

import "time"

// An anchor that the voters find puts pictures on the grid. One from the plan need not, and a small step of the timestamps
// takes them off it. Each picture is then shown on the next frame, up to four fifths of one late, which is 32 ms at 25 Hz.
// Sound that leads its pictures is noticed soonest, so where they are that late the sound is delayed too.
//
// The delay is one fixed step and not the exact amount. Sites start their runs at different keyframes, whose timestamps are
// rounded differently, or lie half a frame apart under pulldown. Their sound must still be in phase to the sample.
const mostPictureDelay, soundDelay = 18 * time.Millisecond, 25 * time.Millisecond

// delayOfSound returns that of a run whose keyframe is placed at a time.
func (f *feed) delayOfSound(keyAt time.Duration) time.Duration {
	grid := f.grid()
	frame := frameOf(grid.Rate)
	shownAt := grid.FrameTime(grid.NearestFrame(keyAt + biasOf(grid.Rate)))
	sameRate := (f.form.Frame - frame).Abs() < frame/2000
	if sameRate && shownAt-keyAt > mostPictureDelay {
		return soundDelay
	}
	return 0
}
