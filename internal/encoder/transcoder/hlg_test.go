//go:build system

package transcoder_test

import (
	"testing"

	"lockstep/internal/plan/config"
)

// Frames 15 to 59, and those from 75 on, are in groups whose keyframes lack the message. They are those of a feed that has
// returned to BT.2020 SDR, unless the plan says that it is HLG.
func TestHLGThatOnlySomeKeyframesStateIsAllConvertedToSDR(t *testing.T) {
	const stating, silent = "setdar=16/9" + wide + avcHLG, "setdar=16/9" + wide + avc
	stream := green(t, []float64{1.8, 1.8, 0.6, 3.6}, stating, silent, stating, silent)
	for _, colour := range []config.Colour{config.HLG, ""} {
		s := play(t, stream, declare(config.Format{Colour: config.BT709}), func(ch *config.Channel) { ch.Feed.Colour = colour })
		frames, _ := s.seen(t, 0, 1)
		expectFrames(t, frames, func(i int) picture {
			if colour == "" && (i >= 15 && i < 60 || i >= 75) {
				return picture{rgb: fromWide}
			}
			return picture{rgb: fromHLG}
		})
	}
}
