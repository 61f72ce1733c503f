package transcoder

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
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
		if step := (got[i] - got[i-1]).Abs(); step > 10*ms {
			t.Errorf("frame %d steps by %v", i, step)
		}
	}
}

func TestSoundThatKeepsMovingOneWayIsHeldBackOnlyOnce(t *testing.T) {
	var s steadier
	var held time.Duration
	for at := time.Duration(0); at < time.Minute; at += soundFrame {
		if s.steady(timeline.PTSOf(at), -min(at/time.Second, 1)*ms); s.doubt > 0 {
			held += soundFrame
		}
	}
	if held == 0 || held > longestSwing+soundFrame {
		t.Errorf("sound is held back for %v", held)
	}
}
