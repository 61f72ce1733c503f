package transcoder_test

import (
	"slices"
	"testing"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/protocol/wire"
)

func TestALaneWhoseFFmpegIsStarvedForAWhileLosesNoSlot(t *testing.T) {
	const from = 3
	for track := range 2 {
		for _, starved := range []int{6, 10, 45} { // slots
			h, last := newHeadEnd(t).withSound(func(float64) bool { return true }), from+starved+6
			h.repeatTables()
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

// repeatTables has the last that were sent come again with each frame, as the standard demands.
func (h *headEnd) repeatTables() {
	beside, streams := h.beside, []*mpegts.Stream{h.stream}
	if beside != nil {
		streams = append(streams, &mpegts.Stream{PID: 257, Type: 0x0f})
	}
	h.beside = func() []byte {
		tables := new(mpegts.Muxer).AppendTables(nil, streams)
		if beside == nil {
			return tables
		}
		return append(tables, beside()...)
	}
}

func TestFFmpegsThatAreAllStarvedForMinutesAreFewAndLoseNoSlot(t *testing.T) {
	t.Parallel()
	const starved, last = 150, 190
	h := newHeadEnd(t)
	h.repeatTables()
	for h.frame < starved*perSlot {
		h.send(h.frame+1, nil)
		h.ffmpegs = slices.DeleteFunc(h.ffmpegs, func(c *concealer) bool { return c.killed })
		for _, c := range h.ffmpegs {
			c.paused = true
		}
		if len(h.ffmpegs) > 4 {
			t.Fatalf("%d ffmpegs run at once", len(h.ffmpegs))
		}
	}
	for _, c := range h.ffmpegs {
		c.paused = false
	}
	h.send(last*perSlot+5, nil)
	if made, err := h.complete(0, first), h.wrongPicture(); len(made) != last || err != nil {
		t.Errorf("the complete slots are %v (%v)", made, err)
	}
	h.uploader.State = func(_ string, all []wire.ProgressReport) {
		if pending := all[0].Pending[0]; len(pending) != 1 || pending[0].From != first+last {
			t.Errorf("%v are still pending", pending)
		}
	}
	if h.uploader.Report(h.now().Mono); len(h.disk) > 1 { // no store says what became of the slot before the first
		t.Errorf("%d files are left", len(h.disk))
	}
}

// An ffmpeg ends at a damaged picture. One that trails has by then been given the slots after it, which are whole.
func TestADamagedPictureInABacklogCostsOnlyItsOwnSlot(t *testing.T) {
	t.Parallel()
	const damaged = 5*perSlot + 10
	for _, starved := range []int{6, 25} { // the live run meets the damage, or a replay does
		h := newHeadEnd(t)
		h.repeatTables()
		h.group, h.endsAt = perSlot, damaged
		h.send(3*perSlot+10, nil)
		h.ffmpegs[0].paused = true
		h.send((3+starved)*perSlot+10, nil)
		h.ffmpegs[0].paused = false
		h.send(32*perSlot+5, nil)
		// The slot in which a live run ends is lost too, since the next starts at a keyframe to come.
		made := h.complete(0, first)
		if slices.Contains(made, 5) || len(made) < 30 || !slices.Contains(made, 6) || h.wrongPicture() != nil {
			t.Errorf("starved for %d slots, the complete ones are %v", starved, made)
		}
	}
}
