package config

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// parseFedLadder adds keys to a feed, to its video track and to its audio track.
func parseFedLadder(t *testing.T, feed, video, audio string) (*Cluster, error) {
	ladder := fmt.Sprintf("\nladders:\n  fed: [{name: v, kind: video, rate: 25, bitrate: 1M, width: 640, height: 360, %s}, {name: a, kind: audio, bitrate: 96k, %s}]", video, audio)
	return Parse([]byte(strings.Replace(withFeed(t, "{input: 'udp://:5000', offset: 0, "+feed+"}"), "\nladders:", ladder, 1)), "/etc/lockstep")
}

func TestAProgrammeAndPIDsMayBeNamedWhileAChannelRuns(t *testing.T) {
	old, _ := parseFedLadder(t, "", "", "")
	next, err := parseFedLadder(t, "program: 5", "pid: 256", "pid: 0x101")
	if err != nil {
		t.Fatal(err)
	}
	back := mustParse(t, string(Marshal(next))).Channel("fed")
	if back.Feed.Program != 5 || back.PicturesPID() != 256 || back.Tracks[1].PID != 257 {
		t.Errorf("they come back as %+v and %+v", back.Feed, back.Tracks)
	}
	if err := CheckChange(old, next, time.Date(2030, 6, 1, 18, 0, 0, 0, time.UTC)); err != nil {
		t.Error(err)
	}
}

func TestAMistakeInAProgrammeOrPIDIsNamed(t *testing.T) {
	for keys, want := range map[[3]string]string{
		{"program: 0", "", ""}:       "from 1 to 65535",
		{"", "", "pid: 8191"}:        "from 16 to 8190",
		{"", "pid: 256", "pid: 256"}: "that of the pictures",
	} {
		if _, err := parseFedLadder(t, keys[0], keys[1], keys[2]); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want a word of %q", keys, err, want)
		}
	}
}

func TestAFormatThatTheFeedsEncoderCannotMakeIsRefused(t *testing.T) {
	for keys, want := range map[[2]string]string{
		{"", "codec: he-aac"}: "neither HE-AAC",
		{"delay: 1", ""}:      "with a delay",
		{"", "codec: ac3"}:    "must be 125/4",
	} {
		if _, err := parseFedLadder(t, "", keys[0], keys[1]); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want a word of %q", keys, err, want)
		}
	}
}
