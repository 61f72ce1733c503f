package transcoder_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/protocol/cue"
)

func sectionOf(kind byte, command, descriptors []byte) []byte {
	b := slices.Concat([]byte{0xfc, 0x30, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xf0, byte(len(command)), kind}, command, []byte{0, byte(len(descriptors))}, descriptors)
	b[2] = byte(len(b) + 1)
	return binary.BigEndian.AppendUint32(b, mpegts.CRC(b))
}

// immediateOut starts a break of so many pictures as it arrives.
func immediateOut(pictures uint32) []byte {
	command := binary.BigEndian.AppendUint32([]byte{0, 0, 0, 0, 0x7f, 0xff, 0xfe}, pictures*frameTicks)
	return sectionOf(5, append(command, 0, 0, 0, 0), nil)
}

// opportunity starts one at a time, and an advertisement with it. They are the events 0 and 1, and last so many pictures each.
func opportunity(at timeline.PTS, pictures ...uint32) []byte {
	var descriptors []byte
	for event, lasts := range pictures {
		descriptors = binary.BigEndian.AppendUint32(append(descriptors, 2, 20, 'C', 'U', 'E', 'I', 0, 0, 0, byte(event), 0x7f, 0xff, 0), lasts*frameTicks)
		descriptors = append(descriptors, 0, 0, []byte{0x34, 0x30}[event], 0, 0)
	}
	return sectionOf(6, binary.BigEndian.AppendUint32([]byte{0xfe | byte(at>>32)}, uint32(at)), descriptors)
}

// lengthOf returns in how many slots' time an event's break has ended.
func (s *story) lengthOf(event uint32) int {
	i := slices.IndexFunc(s.closed, func(b cue.Break) bool { return b.Event == event })
	if i < 0 || len(s.listed[event]) != 1 {
		s.t.Fatalf("event %d is listed at %v, and these have ended: %+v", event, s.listed[event], s.closed)
	}
	const slot = perSlot * frameTime
	return int((s.closed[i].End - s.closed[i].Start).Round(slot) / slot)
}

// The feed stalls for three slots, from two slots into a break of eight.
func TestABreakOfAnyFormEndsAtItsPictureThoughItsFeedStalls(t *testing.T) {
	for name, inner := range map[string]uint32{
		"immediate": 0, "repeated": 0, "with its only advertisement": 8, "with a first that is over": 1,
		"with a first that runs": 6, "with a first whose end is listed in the stall": 4,
	} {
		t.Run(name, func(t *testing.T) {
			p := newPlayout(anchor.Primary)
			s := newStory(t, asItIs, p)
			if p.sections = [][]byte{immediateOut(8 * perSlot)}; inner > 0 {
				p.sections = [][]byte{opportunity(p.stamp(timeline.PTS((p.picture+2)*frameTicks)), 8*perSlot, inner*perSlot)}
			}
			s.play(2 * perSlot)
			p.stalls = 3 * perSlot
			if s.play(5 * perSlot); name == "repeated" {
				p.sections = [][]byte{immediateOut(8 * perSlot)}
			}
			if s.play(14 * perSlot); s.lengthOf(0) != 11 {
				t.Errorf("the break lasts %d slots", s.lengthOf(0))
			}
			if want := map[uint32]int{8: 11, 1: 1, 6: 9, 4: 4}[inner]; inner > 0 && s.lengthOf(1) != want {
				t.Errorf("the advertisement lasts %d slots", s.lengthOf(1))
			}
		})
	}
}

// Its last slot is listed before anyone can tell the stall from a loss.
func TestABreakThatRunsOutInAStallEndsOnceAndOnTime(t *testing.T) {
	p := newPlayout(anchor.Primary)
	s := newStory(t, asItIs, p)
	p.sections = [][]byte{scte35.Insert(scte35.Action{Duration: 3 * perSlot * frameTicks}, p.stamp(timeline.PTS((p.picture+2)*frameTicks)))}
	s.play(2 * perSlot)
	p.stalls = 5 * perSlot
	if s.play(14 * perSlot); len(s.closed) != 1 || s.closed[0].End-s.closed[0].Start != 6*time.Second {
		t.Errorf("the breaks are %+v", s.closed)
	}
}

// The feed stalls for 4 s and does not catch up. By its old timing, a splice is due just after the stall, and its slot is decided before the new anchor.
func TestASpliceThatFallsDueJustAfterAStallIsAtItsPicture(t *testing.T) {
	const stall = 2 * perSlot
	t.Run("a start", func(t *testing.T) {
		p := newPlayout(anchor.Primary)
		s := newStory(t, asItIs, p)
		event, due := s.announce(p, 4*perSlot-3), s.frame+4*perSlot-3
		s.play(2*perSlot - 5)
		p.stalls = stall
		s.play(10 * perSlot)
		s.expectListed(event, due+stall)
	})
	t.Run("an end", func(t *testing.T) {
		p := newPlayout(anchor.Primary)
		s := newStory(t, asItIs, p)
		p.sections = [][]byte{scte35.Insert(scte35.Action{Duration: 3 * perSlot * frameTicks}, p.stamp(timeline.PTS((p.picture+perSlot-3)*frameTicks)))}
		s.play(2*perSlot - 5)
		p.stalls = stall
		if s.play(10 * perSlot); s.lengthOf(0) != 5 {
			t.Errorf("the break lasts %d slots", s.lengthOf(0))
		}
	})
}

// Each is stated again after the stall, and must not count twice against the limit.
func TestAsManyCuesAsAreAllowedOutlastAStall(t *testing.T) {
	const stall, apart = 2 * perSlot, 10
	p := newPlayout(anchor.Primary)
	s := newStory(t, asItIs, p)
	due := s.frame + 6*perSlot
	for i := range cue.MaxSignals {
		s.announce(p, due+i*apart-s.frame)
		s.play(1)
	}
	p.stalls = stall
	s.play(10*perSlot + cue.MaxSignals*apart)
	for i := range cue.MaxSignals {
		s.expectListed(uint32(i), due+i*apart+stall)
	}
}
