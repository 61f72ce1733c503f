package transcoder_test

import (
	"slices"
	"testing"

	"lockstep/internal/protocol/wire"
	"lockstep/test/openbug"
)

func TestALaneWhoseFFmpegIsStarvedForAWhileLosesNoSlot(t *testing.T) {
	const from = 3
	for track := range 2 {
		for _, starved := range []int{6, 10, 45} { // slots
			h, last := newHeadEnd(t).withSound(func(float64) bool { return true }), from+starved+6
			h.send(from*perSlot+10, nil)
			h.ffmpegs[track].paused = true
			h.send((from+starved)*perSlot, nil)
			if live := int64(from + starved - 2); starved > 12 && !slices.Contains(h.complete(track, first), live) {
				t.Errorf("track %d has no live slot while its ffmpeg is starved", track)
			}
			h.ffmpegs[track].paused = false
			h.send((last+1)*perSlot+5, nil)
			made := slices.DeleteFunc(h.complete(track, first), func(n int64) bool { return n == 0 })
			if err := h.wrongPicture(); len(made) != last || err != nil {
				t.Errorf("starved for %d slots, track %d has %v (%v)", starved, track, made, err)
			}
		}
	}
}

func TestFFmpegsThatNeverCatchUpAreBoundedInNumberAndInTime(t *testing.T) {
	h := newHeadEnd(t)
	owed := func() (slots int64) {
		h.uploader.State = func(_ string, all []wire.ProgressReport) {
			for _, pending := range all[0].Pending[0] {
				slots += pending.To - pending.From
			}
		}
		h.uploader.Report(h.now().Mono)
		return slots
	}
	for h.frame < 100*perSlot {
		h.send(h.frame+1, nil)
		for _, c := range h.ffmpegs {
			c.paused = true
		}
	}
	if owed() > 4*10 {
		t.Errorf("%d slots are owed, which is more than four ffmpegs have", owed())
	}
	if h.send(170*perSlot+10, nil); owed() != 1 {
		t.Errorf("%d slots are still owed", owed())
	}
}

func TestAnFFmpegThatIsStarvedForMinutesLosesNoSlot(t *testing.T) {
	const last, owed = 75, 10
	h := newHeadEnd(t)
	h.send(3*perSlot+10, nil)
	h.ffmpegs[0].paused = true
	h.send(70*perSlot, nil)
	h.ffmpegs[0].paused = false
	h.send(last*perSlot+5, nil)
	if lost := last - len(h.complete(0, first)); lost > owed {
		t.Errorf("%d slots are missing, which is more than that ffmpeg owed", lost)
	} else if lost > 0 {
		openbug.Expect(t, "long-starved-ffmpeg-loses-slots", "are lost").Errorf("%d slots are lost", lost)
	}
}
