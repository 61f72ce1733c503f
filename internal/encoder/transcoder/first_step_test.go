package transcoder_test

import (
	"slices"
	"testing"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

// A step of three frames at 60 Hz ends a slot. It is film's if one of two frames follows, and otherwise two pictures were lost.
func TestASlotWaitsForThePictureThatTellsALossFromFilm(t *testing.T) {
	const frame = timeline.PTSRate / 60
	for next, isWhole := range map[timeline.PTS]bool{frame: false, 2 * frame: true} {
		h := newHeadEnd(t)
		h.send(3*perSlot-1, nil)
		stamp := firstPTS + timeline.PTS((h.frame-1)*frameTicks)
		for i, step := range []timeline.PTS{3 * frame, next, 3 * frame, next} {
			stamp += step
			packets := h.muxer.AppendUnit(nil, mpegts.Unit{Stream: h.stream, Timed: true, PTS: stamp, DTS: stamp, Data: append([]byte{0, 0, 1, 1, 0x80, 0xff}, make([]byte, 2800)...)}, 0)
			if i == 0 {
				h.ForgetSteps()
			}
			h.Receive(packets, h.now())
			for _, c := range h.ffmpegs {
				c.work(h.now())
			}
			h.Tick(h.now())
			h.deliver(h.now())
		}
		if got := h.complete(0, first); slices.Contains(got, 2) != isWhole {
			t.Errorf("with a next step of %d ticks, the complete slots are %v", next, got)
		}
	}
}
