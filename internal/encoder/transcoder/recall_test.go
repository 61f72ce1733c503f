package transcoder

import (
	"strings"
	"testing"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

var silent = mpegts.VideoFormat{Width: 16, Height: 16, Primaries: 2, Transfer: 2, Matrix: 2}

// recalled returns the looks that a feed is taken to have. Each letter is a keyframe, a second after the one before:
// s states the video format, and a dot does not. A space is an outage of a minute.
func recalled(feed string, stating mpegts.VideoFormat) string {
	var r recall
	var got strings.Builder
	var at timeline.PTS
	for _, letter := range feed {
		if at += timeline.PTSRate; letter == ' ' {
			at += 60 * timeline.PTSRate
			continue
		}
		videoFormat := r.apply(at, map[rune]mpegts.VideoFormat{'s': stating, '.': silent}[letter])
		got.WriteString(map[mpegts.VideoFormat]string{stating: "s", silent: "."}[videoFormat])
	}
	return got.String()
}

func TestWhatAKeyframeLeavesOutIsRecalledOnlyIfTheFeedHasThatHabit(t *testing.T) {
	colour, shape, span := silent, silent, silent
	colour.Primaries, colour.Transfer, colour.Matrix, shape.Pixel, span.FullRange = 1, 1, 1, 4./3, true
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
		"s.ssssssss..s.":          "sssssssssss.ss",
		"s..ssssssss.s.":          "sssssssssss.ss",
		"ssss.ssssssss.ssssssss.": "ssss.ssssssssssssssssss",
		"s.s..ssssssss.":          "sssssssssssss.",
	} {
		for _, stating := range []mpegts.VideoFormat{colour, shape, span} {
			if got := recalled(feed, stating); got != want {
				t.Errorf("with %+v, %q is %s, want %s", stating, feed, got, want)
			}
		}
	}
}

func TestHDREndsOnlyAtTheSecondKeyframeThatStatesNoColour(t *testing.T) {
	for feed, want := range map[string]string{
		"ssss....":              "sssss...",
		"sssssssss.sssssssss.s": "sssssssssssssssssssss",
		"ssss....ssssssss...":   "sssss...sssssssss..",
		"s.s............":       "sssssssssssss..",
	} {
		for _, full := range []bool{false, true} {
			stating := mpegts.VideoFormat{Width: 16, Height: 16, Primaries: bt2020, Transfer: hlg, Matrix: bt2020, FullRange: full}
			if got := recalled(feed, stating); got != want {
				t.Errorf("with %+v, %q is %s, want %s", stating, feed, got, want)
			}
		}
	}
}

func TestHDRDoesNotOutlastAKeyframeWhereTheyAreFarApart(t *testing.T) {
	stating := mpegts.VideoFormat{Width: 16, Height: 16, Primaries: bt2020, Transfer: hlg, Matrix: bt2020}
	for apart, want := range map[timeline.PTS]mpegts.VideoFormat{2002 * timeline.PTSRate / 1000: stating, 3 * timeline.PTSRate: silent, 5 * timeline.PTSRate: silent} {
		var r recall
		for n := range timeline.PTS(habitual) {
			r.apply(n*apart, stating)
		}
		if got := r.apply(habitual*apart, silent); got != want {
			t.Errorf("with keyframes %d ticks apart, the first that states no colour is %+v, want %+v", apart, got, want)
		}
	}
}
