package transcoder

import (
	"strings"
	"testing"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

// Each letter is a keyframe, a second after the one before: s states the property, and a dot does not. A space is an outage of a minute.
func TestWhatAKeyframeLeavesOutIsRecalledOnlyIfTheFeedHasThatHabit(t *testing.T) {
	silent := mpegts.Look{Width: 16, Height: 16, Primaries: 2, Transfer: 2, Matrix: 2}
	colour, shape, span := silent, silent, silent
	colour.Primaries, colour.Transfer, colour.Matrix, shape.Pixel, span.FullRange = bt2020, hlg, bt2020, 4./3, true
	for feed, want := range map[string]string{
		"ssss....":                "ssss....",
		"..s...s...s...s...s...":  "..ssssssssssssssssssss",
		"s.s............":         "sssssssssssss..",
		"ssss.ssss.ssss.":         "ssss.ssssssssss",
		"s.s. ..s.":               "ssssssss",
		"s.s. . . .":              "sssss..",
		"s.s...........ssss..":    "sssssssssssss.ssss..",
		"ssss............ssss...": "ssss............ssss...",
		"ssss....ssssssss...":     "ssss....ssssssss...",
		"s.sssssss.sssssss.":      "ssssssssssssssssss",
		"s.ssssssss.s.":           "ssssssssss.ss",
	} {
		for _, stating := range []mpegts.Look{colour, shape, span} {
			var r recall
			var got strings.Builder
			var at timeline.PTS
			for _, letter := range feed {
				if at += timeline.PTSRate; letter == ' ' {
					at += 60 * timeline.PTSRate
					continue
				}
				look := r.apply(at, map[rune]mpegts.Look{'s': stating, '.': silent}[letter])
				got.WriteString(map[mpegts.Look]string{stating: "s", silent: "."}[look])
			}
			if got.String() != want {
				t.Errorf("with %+v, %q is %s, want %s", stating, feed, &got, want)
			}
		}
	}
}
