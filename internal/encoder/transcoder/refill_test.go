package transcoder_test

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/protocol/anchor"
)

// Keyframes come at 0, 10 and 20 s. The change comes at 10.4 s, and is due at 16 s.
func TestAChangeWithNoKeyframeInItsNoticeCostsNoSlot(t *testing.T) {
	for name, change := range map[string]func(h *headEnd){
		"an extension": func(h *headEnd) {
			sooner := *h.cfg
			sooner.End = first + 8
			h.Configure(&sooner, time.Minute, tenures)
			h.send(260, nil)
			h.Configure(h.cfg, time.Minute, tenures)
		},
		"another run": func(h *headEnd) {
			h.send(260, nil)
			h.step(8, 0)
		},
		"long notice, and a longer group": func(h *headEnd) {
			h.group *= 2
			h.step(8, 0)
		},
	} {
		h := newHeadEnd(t).withSound(func(float64) bool { return true })
		h.group = 250
		change(h)
		h.send(13*perSlot+5, nil)
		if pictures, sound := h.complete(0, first), h.complete(1, first); len(pictures) != 13 || len(sound) != 12 || h.wrongPicture() != nil {
			t.Errorf("with %s, it has the pictures of %v and the sound of %v (%v)", name, pictures, sound, h.wrongPicture())
		}
	}
}

func TestTheBackupFillsALossJustAfterThePrimarysReturn(t *testing.T) {
	for _, after := range []int{12, 40, 70, 110} { // frames
		all, a, b := newSites(t, withBackup), newPlayout(anchor.Primary), newPlayout(anchor.Backup)
		all.play(4*perSlot+12, a, b)
		a.loses = 75
		for all.play(3*perSlot, a, b); all.at[0].Active() == anchor.Backup; {
			all.play(1, a, b)
		}
		all.play(after, a, b)
		a.loses = 2
		all.play(5*perSlot, a, b)
		all.expectAired("A+B+A*B+A+")
	}
}

func TestSoundThatReturnsWithinALongGroupDoesNotWaitForItsEnd(t *testing.T) {
	h := newHeadEnd(t).withSound(func(second float64) bool { return second < 10.5 || second > 13.5 })
	h.group = 250
	h.send(12*perSlot+5, nil)
	if got := h.complete(1, first); !slices.Equal(got, []int64{1, 2, 3, 4, 7, 8, 9, 10, 11}) {
		t.Errorf("it has the sound of %v", got)
	}
}

func TestATrackThatThePrimaryStopsCarryingHasNoGap(t *testing.T) {
	all, a, b := newSites(t, withBackup), newPlayout(anchor.Primary), newPlayout(anchor.Backup)
	all.play(4*perSlot+12, a, b)
	a.soundPIDs = nil
	all.play(10*perSlot, a, b)
	all.expectAired("A+B+")
}
