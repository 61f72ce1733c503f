package transcoder_test

import (
	"errors"
	"testing"

	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// The store's word makes another ffmpeg take over at the keyframe 120, in slot 2.
func TestATakeoverInMidSlotCostsOnlyWhatAnFFmpegFailsToMake(t *testing.T) {
	const old, next = 0, 1
	for name, c := range map[string]struct {
		slow, dies int // which ffmpeg, or -1
		diesAt     int
		want       []int64
	}{
		"both keep up":               {-1, -1, 0, []int64{0, 1, 2, 3, 4}},
		"the old one finishes later": {old, -1, 0, []int64{0, 1, 2, 3, 4}},
		"the old one never finishes": {old, old, 130, []int64{0, 3, 4}},
		"the new one ends first":     {old, next, 130, []int64{0, 1, 3, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHeadEnd(t)
			h.send(5*perSlot+2, func(frame int, p []byte) []byte {
				if c.slow >= 0 && frame > 0 {
					h.ffmpegs[c.slow].paused = 90 <= frame && frame < 160
				}
				if frame == 110 {
					h.uploader.Replied("store", []wire.Reply{{Channel: h.cfg.ID(), Published: []config.Format{{Colour: config.HLG, Aspect: config.Aspect{Width: 16, Height: 9}}}}})
				}
				if c.dies >= 0 && frame == c.diesAt {
					h.ffmpegs[c.dies].input.Reset()
					h.ffmpegs[c.dies].shown = nil
					h.ffmpegs[c.dies].run.Ended(errors.New("killed"), h.now())
				}
				return p
			})
			h.expect(c.want...)
			if len(h.ffmpegs) < 2 || !h.ffmpegs[old].finished {
				t.Errorf("%d ffmpegs were started, or the first goes on", len(h.ffmpegs))
			}
		})
	}
}
