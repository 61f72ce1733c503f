package cue

import (
	"strings"
	"testing"

	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
)

func numbered(avail uint8, when float64, verb scte35.Verb, at, lasts float64) Signal {
	section := scte35.Insert(scte35.Action{Verb: verb, Event: 1, Number: avail, Duration: Ticks(seconds(lasts))}, timeline.PTSOf(seconds(at)))
	s, _ := FromSection(section, 0, seconds(when))
	return s
}

// Two breaks follow each other under one event id, and only the avail_num says which a return is for.
func TestAReturnThatNumbersItsBreakEndsItInItsFirstSecond(t *testing.T) {
	first, second := numbered(1, 5, scte35.Out, 11, 6), numbered(2, 13, scte35.Out, 17, 4)
	for end, want := range map[Signal]string{
		numbered(2, 17.2, scte35.In, 17.5, 0): "1 in 17.5s in slot 8",
		numbered(1, 17.2, scte35.In, 17.5, 0): " 21s in slot 10",
		numbered(1, 18.2, scte35.In, 18.5, 0): " 21s in slot 10",
		numbered(3, 18.2, scte35.In, 18.5, 0): "1 in 18.5s in slot 9",
	} {
		if got := play(t, false, first, second, end); !strings.HasSuffix(got, want) {
			t.Errorf("the breaks are %q; want them to end with %q", got, want)
		}
	}
}

func TestAnEventsNextBreakDoesNotReplaceOneWithAnotherNumber(t *testing.T) {
	first := numbered(1, 5, scte35.Out, 11, 4)
	want := play(t, false, first, numbered(2, 13, scte35.Out, 17, 4))
	if got := play(t, false, first, numbered(2, 6, scte35.Out, 17, 4)); got != want {
		t.Errorf("the breaks are %q; want %q", got, want)
	}
	if got := play(t, false, first, numbered(1, 6, scte35.Out, 17, 4)); strings.Contains(got, "11s") {
		t.Errorf("under one number, the breaks are %q", got)
	}
}
