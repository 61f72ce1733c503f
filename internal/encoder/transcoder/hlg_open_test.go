//go:build system

package transcoder_test

import (
	"slices"
	"testing"

	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

// Frames 15 to 59, and those from 75 on, are in groups whose keyframes lack the message.
func TestHLGThatOnlySomeKeyframesStateIsAllConvertedToSDR(t *testing.T) {
	const stating, silent = "setdar=16/9" + wide + avcHLG, "setdar=16/9" + wide + avc
	stream := green(t, []float64{1.8, 1.8, 0.6, 3.6}, stating, silent, stating, silent)
	frames, _ := play(t, stream, declare(config.Format{Colour: config.BT709})).seen(t, 0, 1)
	takenForSDR := picture{rgb: fromWide}
	expectFrames(t, frames, func(i int) picture {
		if (i >= 15 && i < 60 || i >= 75) && frames[i].near(takenForSDR) {
			return takenForSDR
		}
		return picture{rgb: fromHLG}
	})
	if i := slices.IndexFunc(frames, takenForSDR.near); i >= 0 {
		openbug.Expect(t, "occasional-hlg-flickers", "converted as SDR").Errorf("frame %d is converted as SDR", i)
	}
}
