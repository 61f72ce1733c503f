package cues

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/protocol/cue"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/gate"
	"lockstep/internal/store/slots/slotstest"
	"lockstep/internal/store/supply"
)

const first = slotstest.First

func newChannel(t *testing.T) (*slotstest.Rig, *Channel) {
	r := slotstest.New(t)
	return r, New(supply.New(r.Channel, new(supply.Shared)), new(gate.Gate), new(anchor.Voter))
}

// signal returns one about a break of a second, in the middle of the third slot.
func signal(t *testing.T, ch *Channel, verb scte35.Verb) []cue.Signal {
	at := timeline.PTSOf(ch.Cfg.Segment.Times(first+2) + time.Second/2)
	s, err := cue.FromSection(scte35.Insert(scte35.Action{Verb: verb, Event: 1, Duration: cue.Ticks(time.Second)}, at), 0, ch.Now())
	if err != nil {
		t.Fatal(err)
	}
	return []cue.Signal{s}
}

func proposes(ch *Channel) bool { return !ch.CuesOf(ch.Lead(), ch.Lead().RangeOf(first+2)).IsZero() }

func TestASignalIsSavedAndPassedOnOnceAndProposedWithItsSlot(t *testing.T) {
	r, ch := newChannel(t)
	for _, isNews := range []bool{true, false} {
		ch.HearSignals(signal(t, ch, scte35.Out))
		saved, told := len(r.Sync()) > 0, len(r.Told(r.B)) > 0
		if saved != isNews || told != isNews || !proposes(ch) {
			t.Errorf("news: %v; saved: %v; told: %v; proposed: %v", isNews, saved, told, proposes(ch))
		}
	}
}

func TestAPeerThatRepeatsACancelledCueIsToldOfTheCancel(t *testing.T) {
	r, ch := newChannel(t)
	out := signal(t, ch, scte35.Out)
	ch.HearSignals(out)
	r.Run(time.Second)
	cancel := signal(t, ch, scte35.Cancel)
	ch.HearSignals(cancel)
	r.Told(r.B)
	ch.AnswerSignals(r.B, out)
	told := r.Told(r.B)
	if len(told) != 1 || !slices.Contains(told[0].(*wire.Signals).All, cancel[0]) || proposes(ch) {
		t.Errorf("it is told %v; proposed: %v", told, proposes(ch))
	}
}
