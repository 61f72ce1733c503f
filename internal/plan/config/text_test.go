package config

import (
	"reflect"
	"strings"
	"testing"
	"time"
)

// withTracks is the example with more in the ladder that its first channel uses.
func withTracks(t *testing.T, tracks string) string {
	return strings.Replace(example(t), "  studio:\n", "    - "+tracks+"\n  studio:\n", 1)
}

func TestSubtitlesAndCaptionsSurviveMarshalling(t *testing.T) {
	c := mustParse(t, withTracks(t, `{name: en, kind: text, codec: wvtt, language: en, role: caption, wait: 300ms}
    - {name: 180p, kind: video, rate: 25, bitrate: 50k, width: 320, height: 180, captions: "CC1=en;SERVICE63=pt-BR"}`))
	tracks := c.Channel("match-1").Tracks
	if g := tracks[3].Grid; g.Name(7) != 14*90000 || tracks[3].TextWait() != 300*time.Millisecond || tracks[4].Captions != "CC1=en SERVICE63=pt-BR" {
		t.Errorf("got %+v", tracks[3:])
	}
	if again := mustParse(t, string(Marshal(c))).Channel("match-1").Tracks; !reflect.DeepEqual(again, tracks) {
		t.Errorf("got %+v; want %+v", again, tracks)
	}
}

func TestMistakesInSubtitlesAreNamed(t *testing.T) {
	for track, want := range map[string]string{
		"{name: t, kind: text, language: en}":                        "codec",
		"{name: t, kind: text, codec: srt, language: en}":            "wvtt (WebVTT) or stpp (IMSC)",
		"{name: t, kind: text, codec: wvtt}":                         "language",
		"{name: t, kind: text, codec: wvtt, language: en, rate: 25}": "does not apply",
		"{name: t, kind: text, codec: wvtt, language: en, wait: 4s}": "is given up 3s after",
		"{name: t, kind: audio, bitrate: 9k, wait: 1s}":              "only a text track",
		"{name: t, kind: audio, bitrate: 9k, captions: CC1=en}":      "only a video track",
		"{name: t, kind: audio, bitrate: 9k, captions: CC5=en}":      "such as CC1=en",
	} {
		if _, err := Parse([]byte(withTracks(t, track)), "/"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v; want %q", track, err, want)
		}
	}
}
