package cue

import (
	"strings"
	"testing"

	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
)

const programmeStart, programmeEnd = 0x10, 0x11

func message(when float64, kind uint8, event uint32, at float64) Signal {
	s, _ := FromSection(scte35.TimeSignal(kind, event, timeline.PTSOf(seconds(at))), 0, seconds(when))
	return s
}

func TestAMessageIsListedOnce(t *testing.T) {
	start, plain := message(5, programmeStart, 1, 11), "1 out 11s in slot 5, 1 ends 17s in slot 8"
	for name, c := range map[string]struct {
		signals []Signal
		want    string
	}{
		"repeated":        {[]Signal{start, message(9, programmeStart, 1, 11), message(30, programmeStart, 1, 11)}, plain},
		"heard late":      {[]Signal{message(14, programmeStart, 1, 11)}, "1 out 11s in slot 7, 1 ends 17s in slot 8"},
		"two of an event": {[]Signal{start, message(6, programmeEnd, 1, 21)}, plain + ", 1 out 21s in slot 10, 1 ends 27s in slot 13"},
	} {
		for _, restarts := range []bool{false, true} {
			if got := play(t, restarts, c.signals...); got != c.want {
				t.Errorf("%s, with restarts %t: %s", name, restarts, got)
			}
		}
	}
}

func TestAFloodOfMessagesDisplacesNoBreak(t *testing.T) {
	signals := []Signal{sent(1, scte35.Out, 1, 31, 20)}
	for i := range 2 * MaxSignals {
		signals = append(signals, message(2+float64(i)/3, programmeStart, uint32(1000+2*i), 2+float64(i)/3))
	}
	story := play(t, false, signals...)
	if !strings.Contains(story, ", 1 out 31s in slot 15") || !strings.Contains(story, ", 1 ends 51s in slot 25") {
		t.Errorf("the break is not whole: %s", story)
	}
	if listed := strings.Count(story, " out "); listed != len(signals) {
		t.Errorf("%d of %d were listed", listed, len(signals))
	}
}

func TestAMessageIsListedOnceAfterAnyNumberOfBreaks(t *testing.T) {
	var signals []Signal
	for i := range MaxSignals + 6 {
		at := 3 + float64(i)/2
		signals = append(signals, sent(at-0.2, scte35.Out, uint32(100+i), at, 0), sent(at, scte35.In, uint32(100+i), at+0.2, 0))
	}
	story := play(t, false, append(signals, message(42, programmeStart, 7, 47))...)
	if !strings.HasSuffix(story, "in slot 18, 7 out 47s in slot 23, 7 ends 53s in slot 26") || strings.Count(story, " out ") != MaxSignals+7 {
		t.Error(story)
	}
}
