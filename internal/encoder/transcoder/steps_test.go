package transcoder_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// step configures an offset that puts the feed forward from a slot on.
func (h *headEnd) step(from timeline.Slot, by time.Duration) *config.Channel {
	next := *h.cfg
	next.Feed = &config.Feed{Inputs: h.cfg.Feed.Inputs, Offsets: append(slices.Clone(h.cfg.Feed.Offsets), config.FeedOffset{From: first + from, Ticks: fittingOffset(-timeline.PTSOf(by))})}
	h.Configure(&next, time.Minute, tenures)
	return &next
}

func TestAStepOfTheOffsetCostsNoSlotBeforeIt(t *testing.T) {
	for _, by := range []time.Duration{-3 * time.Second, 3 * time.Second, 6 * time.Second, 20 * time.Second} {
		h := newHeadEnd(t)
		h.step(16, by)
		h.send(20*perSlot, nil)
		if got := h.complete(0, first); len(got) < 18 || got[17] != 17 || len(h.ffmpegs) != 2 || !h.ffmpegs[0].finished {
			t.Errorf("by %v: the complete slots are %v, from %d ffmpegs\n%s", by, got, len(h.ffmpegs), &h.log)
		}
	}
}

// By the new offset, the feed is past the step from slot 6 on.
func TestALossBeforeAForwardStepCostsOnlyItsOwnSlot(t *testing.T) {
	h := newHeadEnd(t)
	h.step(16, 20*time.Second)
	h.send(10*perSlot+10, nil)
	h.ffmpegs[0].run.Ended(errors.New("killed"), h.now())
	h.send(18*perSlot, nil)
	if got := h.complete(0, first); !slices.Contains(got, 11) || !slices.Contains(got, 15) {
		t.Errorf("the complete slots are %v\n%s", got, &h.log)
	}
}

// By the old offset the feed is 30 s behind, and a run that went on by it would owe its slots for as long.
func TestAStepThatCuresAJumpBackEndsTheOldOffsetsRun(t *testing.T) {
	h := newHeadEnd(t)
	h.send(20*perSlot, nil)
	h.jump = -timeline.PTSOf(30 * time.Second)
	h.step(24, 30*time.Second)
	h.send(26*perSlot, nil)
	var pending []wire.Pending
	h.uploader.State = func(_ string, all []wire.ProgressReport) { pending = all[0].Pending[0] }
	h.uploader.Report(h.now().Mono)
	if got := h.complete(0, first); !slices.Contains(got, 24) || len(pending) > 0 && pending[0].From < first+24 {
		t.Errorf("the complete slots are %v, and with the step at %d it owes %v", got, first+24, pending)
	}
}

// stated returns the slot that the site tells its store the source is in, and the first that it owes.
func (h *headEnd) stated() (now, pending timeline.Slot) {
	h.uploader.State = func(_ string, all []wire.ProgressReport) {
		now, pending = h.cfg.Segment.Into(all[0].Now)-first, config.Forever
		if len(all[0].Pending[0]) > 0 {
			pending = all[0].Pending[0][0].From - first
		}
	}
	h.uploader.Report(h.now().Mono)
	return now, pending
}

// A store that was told the later time would call the slots before the step overdue at the first loss.
func TestTheSourcesTimeStepsOnlyOnceTheSlotsBeforeTheStepAreMade(t *testing.T) {
	h := newHeadEnd(t)
	h.step(16, 20*time.Second)
	h.send(15*perSlot+10, nil)
	if now, _ := h.stated(); now != 15 {
		t.Errorf("before the step it states %d, want 15", now)
	}
	h.send(16*perSlot+10, nil)
	if now, _ := h.stated(); now != 26 {
		t.Errorf("after the step it states %d, want 26", now)
	}
}

// In each story the old offset is 30 s behind where the source's time has been, when the new one reaches slot 24.
func TestNoStepWaitsForAnOffsetThatGoesOverOldGround(t *testing.T) {
	const back = 30 * time.Second
	for name, story := range map[string]func(*headEnd){
		"the encoder started after the jump": func(h *headEnd) {
			h.frame, h.jump = 22*perSlot, -timeline.PTSOf(back)
			h.step(24, back)
		},
		"the entry came before the jump": func(h *headEnd) {
			h.step(24, back)
			h.send(20*perSlot, nil)
			h.jump = -timeline.PTSOf(back)
		},
		"the feed stood still, and its timestamps too": func(h *headEnd) {
			h.send(7*perSlot, nil)
			h.send(22*perSlot, func(int, []byte) []byte { return nil })
			h.jump = -timeline.PTSOf(back)
			h.step(24, back)
		},
	} {
		h := newHeadEnd(t)
		story(h)
		h.send(26*perSlot+10, nil)
		if now, pending := h.stated(); now != 26 || pending < 24 || !slices.Contains(h.complete(0, first), 24) {
			t.Errorf("%s: it states slot %d, owes from %d, and has made %v", name, now, pending, h.complete(0, first))
		}
	}
}

func TestAnOffsetThatIsEnteredBeforeItsJumpMisplacesNothing(t *testing.T) {
	h := newHeadEnd(t)
	h.step(8, 10*time.Second)
	h.send(6*perSlot, nil)
	h.expect(0, 1, 2, 3, 4)
	h.jump = -timeline.PTSOf(10 * time.Second)
	h.send(12*perSlot+2, nil)
	for n := range timeline.Slot(8) { // the old offset follows the jump
		delete(h.copies[0], first+n)
	}
	h.expect(8, 9, 10, 11)
}

// By the new offset, slots 16 to 19 are made of the pictures before the loss.
func TestSlotsThatWereMadeAheadOfAStepOutlastTheirRun(t *testing.T) {
	h := newHeadEnd(t)
	h.step(16, 20*time.Second)
	h.send(10*perSlot+10, nil)
	h.ffmpegs[1].run.Ended(errors.New("killed"), h.now())
	h.send(17*perSlot, nil)
	if got := h.complete(0, first+16); !slices.Equal(got[16:], []int64{0, 1, 2, 3, 5, 6, 7, 8, 9}) {
		t.Errorf("from the step, the complete slots are %v", got)
	}
}

func TestAStepThatIsWithdrawnLeavesNothingOfWhatWasMadeAhead(t *testing.T) {
	h := newHeadEnd(t)
	h.step(6, 10*time.Second)
	h.send(4*perSlot, nil)
	h.Configure(h.cfg, time.Minute, tenures)
	h.send(8*perSlot+2, nil)
	h.expect(0, 1, 2, 3, 4, 5, 6, 7)
}

// announce sends a cue that is due at some time of the feed.
func (h *headEnd) announce(due time.Duration) {
	section := scte35.Insert(scte35.Action{Verb: scte35.Out}, (firstPTS+timeline.PTSOf(due))%timeline.PTSWrap)
	h.Receive(slices.Concat([]byte{0x47, 0x41, 0x01, 0x10, 0}, section, bytes.Repeat([]byte{0xff}, mpegts.PacketSize))[:mpegts.PacketSize], h.now())
}

// cuePlace returns where the store is told that the latest cue is.
func (h *headEnd) cuePlace() (at time.Duration) {
	h.uploader.State = func(_ string, all []wire.ProgressReport) {
		at = all[0].Signals[len(all[0].Signals)-1].At - h.cfg.Segment.Times(first)
	}
	h.uploader.Report(h.now().Mono)
	return at
}

// cueAcrossStep returns where a cue that is due at some time of the feed is placed, if the offset steps at 10 s.
func cueAcrossStep(t *testing.T, by, due time.Duration) time.Duration {
	h := newHeadEnd(t)
	h.step(5, by)
	h.send(2*perSlot, nil)
	h.announce(due)
	return h.cuePlace()
}

func TestACueIsPlacedByTheOffsetOfItsPicture(t *testing.T) {
	const s = time.Second
	for _, c := range []struct{ by, due, want time.Duration }{{3 * s, 6 * s, 6 * s}, {3 * s, 12 * s, 15 * s}, {-3 * s, 8 * s, 8 * s}, {-3 * s, 14 * s, 11 * s}} {
		if got := cueAcrossStep(t, c.by, c.due); got != c.want {
			t.Errorf("with a step of %v at 10 s, a cue for %v is at %v; want %v", c.by, c.due, got, c.want)
		}
	}
}

// The step skips the pictures from 10 s to 13 s. The cue is heard long before it, or among those, and is placed anew with each picture.
func TestACueForAPictureThatAStepSkipsIsPlacedAtTheStep(t *testing.T) {
	for _, heard := range []int{2 * perSlot, 5*perSlot + 10} {
		h := newHeadEnd(t)
		h.step(5, -3*time.Second)
		h.send(heard, nil)
		h.announce(12 * time.Second)
		for sent := heard; sent <= 7*perSlot; sent += 10 {
			if h.send(sent, nil); h.cuePlace() != 10*time.Second {
				t.Fatalf("heard at frame %d, it is at %v by frame %d", heard, h.cuePlace(), sent)
			}
		}
	}
}

// Slot 3 starts with frame 150, and the last keyframe before it is 140.
func TestAnotherChangeJustBeforeAHandoverCostsNothing(t *testing.T) {
	h := newHeadEnd(t)
	next := *h.step(3, 0)
	h.send(145, nil)
	next.End = first + 100
	h.Configure(&next, time.Minute, tenures)
	h.send(6*perSlot+2, nil)
	h.expect(0, 1, 2, 3, 4, 5)
}

func TestARunThatHasNotBegunIsReplacedIfItsOffsetIsWithdrawn(t *testing.T) {
	h := newHeadEnd(t)
	h.step(4, time.Second)
	h.send(perSlot, nil)
	h.Configure(h.cfg, time.Minute, tenures)
	h.send(6*perSlot+2, nil)
	h.expect(0, 1, 2, 3, 4, 5)
}
