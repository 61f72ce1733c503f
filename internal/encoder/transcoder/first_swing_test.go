package transcoder

import (
	"testing"
	"time"

	"lockstep/test/openbug"
)

// The swing is over in 72 ms, long before its slot is due. ffmpeg pads the sound at a step of over 10 ms.
func TestAFirstSwingOfJitterThatSoonEndsLeavesTheSoundInPlace(t *testing.T) {
	const swing, from, to = 15 * ms, 100, 103
	got := steadied(0, func(frame int) time.Duration {
		if from <= frame && frame < to {
			return swing
		}
		return 0
	})
	for i := 1; i < len(got); i++ {
		switch step := (got[i] - got[i-1]).Abs(); {
		case step <= 10*ms:
		case step <= swing && (i == from || i == to):
			openbug.Expect(t, "first-swing-of-jitter-airs", "steps by").Errorf("frame %d steps by %v", i, step)
		default:
			t.Errorf("frame %d steps by %v", i, step)
		}
	}
}
