package manifest

import (
	"regexp"
	"testing"

	"pgregory.net/rapid"
)

var startTag = regexp.MustCompile(`#EXT-X-START:TIME-OFFSET=(.*)\n`)

func startOf(text []byte) string {
	if tag := startTag.FindSubmatch(text); tag != nil {
		return string(tag[1])
	}
	return ""
}

// drawn is a history with a character for each slot: "x" loses every track, "a" the sound and "v" one video track.
func drawn(slots string) history {
	h := history{ch: news()}
	for _, slot := range slots {
		h.gaps = append(h.gaps, map[rune]int{'x': 7, 'a': 4, 'v': 1}[slot])
	}
	return h
}

func TestMasterSteersAJoiningViewerOffAGap(t *testing.T) {
	for slots, want := range map[string]string{
		"..........": "",
		"..x......x": "",
		".......v..": "",
		".......x..": "-3.800",
		".......a..": "-3.800",
		"......x...": "-5.800",
		"........x.": "-7.800",
		"....xxxxxx": "-15.800",
		"xxxxxxxxx.": "-1.800",
		"xxxxxxxxxx": "",
	} {
		l := drawn(slots).whole(Live)
		if got := startOf(Master(l)); got != want {
			t.Errorf("%s starts at %q, want %q", slots, got, want)
		}
		if l.Channel.Slate = true; startOf(Master(l)) != "" {
			t.Errorf("%s is steered although a slate fills its gaps", slots)
		}
	}
}

func TestBackupsMoveAViewersStartOneSlotBack(t *testing.T) {
	for slots, want := range map[string]string{
		"..........": "-7.800",
		"..x......x": "-7.800",
		".......v..": "-7.800",
		".......x..": "-3.800",
		"......x...": "-5.800",
		".....":      "-7.800",
		"....":       "",
		".":          "",
	} {
		l := drawn(slots).whole(Live)
		l.Backups = []string{"https://east.example"}
		if got := startOf(Master(l)); got != want {
			t.Errorf("%s starts at %q, want %q", slots, got, want)
		}
	}
}

func TestRewindStartsOnTheFirstSlotThatPlays(t *testing.T) {
	for _, c := range []struct{ slots, event, recording string }{
		{"....", "0.001", ""},
		{"v...", "0.001", ""},
		{"xa..", "4.200", "4.200"},
		{"xxxx", "", ""},
	} {
		h := drawn(c.slots)
		event, recording := startOf(Media(h.whole(Event), 0, false)), startOf(Media(h.whole(Recording), 0, false))
		if event != c.event || recording != c.recording {
			t.Errorf("%s starts at %q and as a recording at %q, want %q and %q", c.slots, event, recording, c.event, c.recording)
		}
	}
}

func TestADeltaKeepsTheStart(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := drawHistory(t).whole(Event)
		whole, delta := startTag.FindAll(Media(l, 0, false), -1), startTag.FindAll(Media(l, 0, true), -1)
		if len(whole) > 1 || len(delta) != len(whole) || startOf(Media(l, 0, true)) != startOf(Media(l, 0, false)) {
			t.Fatalf("the playlist has %q and its delta %q", whole, delta)
		}
	})
}
