package config

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"lockstep/internal/outcome"
)

const planned = `
sites:
- {name: a, stores: [{name: a1, address: '127.0.0.1:1', data: a}]}
- {name: b, stores: [{name: b1, address: '127.0.0.1:2', data: b}]}
- {name: c, stores: [{name: c1, address: '127.0.0.1:3', data: c}]}
regions:
- {name: north, archive: {dir: n}, packagers: [{name: p, address: '127.0.0.1:4', viewers: '127.0.0.1:5', data: p}]}
ladders:
  one:
  - {name: low, kind: video, rate: 25, bitrate: 1M, width: 64, height: 64}
  - {name: audio, kind: audio, bitrate: 100k}
  two:
  - {name: high, kind: video, rate: 50, bitrate: 4M, width: 128, height: 128}
  - {name: audio, kind: audio, bitrate: 200k}
  mute:
  - {name: low, kind: video, rate: 25, bitrate: 1M, width: 64, height: 64}
  resized:
  - {name: low, kind: video, rate: 25, bitrate: 1M, width: 32, height: 32}
  - {name: audio, kind: audio, bitrate: 100k}
channels:
- name: match
  ladder: one
  external: true
  start: 1970-01-01T00:00:20Z
`

func withChanges(changes string) (*Cluster, error) {
	return Parse([]byte(planned+"  changes: ["+changes+"]"), "/")
}

func TestChangesStartAndEndTracksAndKeepTheirPositions(t *testing.T) {
	plain, _ := withChanges("")
	c, err := withChanges("{from: 1970-01-01T00:00:40Z, ladder: two}, {from: 1970-01-01T00:01:00Z, slate: true}")
	if err != nil {
		t.Fatal(err)
	}
	ch := c.Channels[0]
	if ch.Fingerprint() != plain.Channels[0].Fingerprint() || ch.Track("audio") != 1 || ch.Track("high") != 2 {
		t.Fatalf("the change renamed what is stored: %+v", ch.Tracks)
	}
	for n, want := range map[int64][3]int64{19: {1e6, 1e5, 0}, 20: {0, 2e5, 4e6}, 30: {0, 2e5, 4e6}} {
		marks := ch.MarksAt(ch.Lead(), n)
		for i, bitrate := range want {
			if carried := bitrate > 0; ch.Carries(i, n) != carried || ch.Has(i, marks) != carried || carried && ch.BitrateAt(i, n) != bitrate {
				t.Errorf("track %d in slot %d should have the bitrate %d", i, n, bitrate)
			}
		}
		if slate := ch.SlateIn(outcome.Row{Tracks: []outcome.Choice{{}, {Marks: marks}}}); slate != (n >= 30) {
			t.Errorf("the slate in slot %d is %v", n, slate)
		}
	}
	if back, err := Parse(Marshal(c), "/"); err != nil || !reflect.DeepEqual(back.Channels, c.Channels) {
		t.Errorf("it does not come back from\n%s%v", Marshal(c), err)
	}
	if got, want := c.DiskNeeded(time.Unix(0, 0))["a1"], int64(4.2e6/8*c.Retention.Seconds()); got != want {
		t.Errorf("a store needs %d bytes, want %d", got, want)
	}
}

func TestChangesThatCannotBeMadeAreNamed(t *testing.T) {
	for changes, cause := range map[string]string{
		"{from: 1970-01-01T00:00:20Z, slate: true}":     "after the channel's start",
		"{from: 1970-01-01T00:00:40Z, ladder: mute}":    "must keep the track audio",
		"{from: 1970-01-01T00:00:40Z, ladder: resized}": "give it a new name",
		"{from: 1970-01-01T00:00:40Z, ladder: three}":   "there is no ladder",
		"{slate: true}": "from: is required",
		"{from: 1970-01-01T00:00:40Z, ladder: two}, {from: 1970-01-01T00:01:00Z, ladder: one}": "cannot start again",
	} {
		if _, err := withChanges(changes); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s gave %v, want %q", changes, err, cause)
		}
	}
}

func TestMergeKeysAndZonesWithNoColonAreRead(t *testing.T) {
	text := strings.Replace(planned, "- name: match", "- &match\n  name: match", 1)
	c, err := Parse([]byte(text+"- {<<: *match, name: replay, end: 1970-01-01T01:01:00+0100}"), "/")
	if err != nil || c.Channels[1].Name != "replay" || c.Channels[1].First != 10 || c.Channels[1].End != 30 {
		t.Fatalf("got %+v, %v", c, err)
	}
	if _, err := Parse([]byte(text+"  <<: *match"), "/"); err == nil || !strings.Contains(err.Error(), "nested") {
		t.Fatalf("a mapping that merges itself gave %v", err)
	}
}
