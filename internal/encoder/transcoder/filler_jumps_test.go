package transcoder_test

import (
	"testing"
	"time"

	"lockstep/internal/protocol/anchor"
)

// The backup fills for a primary that has no sound. Its timestamps jump while its ffmpegs have yet to finish a slot.
func TestASlotIsFinishedThoughItsInputJumpsAndItsFillEnds(t *testing.T) {
	t.Parallel()
	for _, jumpsAt := range []int{5, 20, 35} {
		all, a, b := newSites(t, withBackup), newPlayout(anchor.Primary), newPlayout(anchor.Backup)
		all.play(4*perSlot+5, a, b)
		a.mute = true
		all.play(2*perSlot-10, a, b)
		pause := func(paused bool) {
			for _, p := range all.at {
				for _, ffmpeg := range p.ffmpegs {
					ffmpeg.paused = paused
				}
			}
		}
		pause(true)
		b.jumpIn(5+jumpsAt, time.Hour)
		all.play(5+jumpsAt+12, a, b)
		pause(false)
		all.play(6*perSlot, a, b)
		if _, complete := all.at[0].media(t, 0, 5); !complete {
			t.Errorf("with a jump %d pictures into the next, slot 5 has no pictures", jumpsAt)
		}
		for track, pending := range all.at[0].report.Pending {
			if len(pending) > 0 && pending[0].From < first+9 {
				t.Errorf("with a jump %d pictures into slot 6, track %d still owes slot %d", jumpsAt, track, pending[0].From-first)
			}
		}
	}
}
