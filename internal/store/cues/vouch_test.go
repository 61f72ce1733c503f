package cues

import (
	"testing"

	"lockstep/internal/media/scte35"
	"lockstep/internal/store/slots/slotstest"
)

// A store that has learned the slot may have dropped the cue's cancel since.
func TestAStoreVouchesForACueOnlyWhileItsSlotIsUndecided(t *testing.T) {
	for _, decided := range []bool{false, true} {
		r, ch := newChannel(t)
		out := signal(t, ch, scte35.Out)
		if r.RunTo(first + 10); decided {
			r.Decide(first+2, slotstest.Copy("media", 1), 0)
		}
		r.Told(r.B)
		ch.Vouch(r.B, out)
		if vouches := len(r.Told(r.B)) > 0; vouches == decided {
			t.Errorf("the slot is decided: %t; it vouches: %t", decided, vouches)
		}
	}
}
