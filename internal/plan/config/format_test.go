package config_test

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"lockstep/internal/plan/config"
)

var formatsChange = time.Date(2030, 1, 1, 0, 0, 2, 0, time.UTC)

// declaring returns a cluster with one channel. Its ladders `first` and `second` have more keys in their two tracks.
func declaring(t *testing.T, channel, video, audio, laterVideo string) (*config.Cluster, error) {
	nodes, _, _ := strings.Cut(string(fileWith(t, "slate: false")), "ladders:")
	ladder := func(video, audio string) string {
		return "[{name: v, kind: video, rate: 25, width: 640, height: 360, bitrate: 1M, " + video + "}, {name: a, kind: audio, bitrate: 96k, " + audio + "}]"
	}
	return config.Parse([]byte(nodes+"ladders:\n  first: "+ladder(video, audio)+"\n  second: "+ladder(laterVideo, audio)+
		"\nchannels:\n  - {name: news, ladder: first, start: 2029-01-01T00:00:00Z, changes: [{from: 2030-01-01T00:00:01Z, ladder: second}], "+channel+"}\n"), "/d")
}

func TestAFormatIsDeclaredAndChangesBetweenSegments(t *testing.T) {
	c, err := declaring(t, "external: true, part: 1/2", "codec: h264, colour: bt709, aspect: '32:18', delay: 0", "codec: eac3, layout: 5.1, delay: 256", "codec: hevc, colour: hlg, delay: 2")
	if err != nil {
		t.Fatal(err)
	}
	ch := c.Channels[0]
	n := ch.SlotAt(formatsChange)
	for _, test := range []struct{ got, want config.Format }{
		{ch.FormatAt(0, n-1), config.Format{Codec: config.H264, Colour: config.BT709, Aspect: config.Aspect{Width: 16, Height: 9}, HasDelay: true}},
		{ch.FormatAt(0, n), config.Format{Codec: config.HEVC, Colour: config.HLG, Delay: 2, HasDelay: true}},
		{ch.FormatAt(1, n), config.Format{Codec: config.EAC3, Layout: config.Surround51, Delay: 256, HasDelay: true}},
	} {
		if test.got != test.want {
			t.Errorf("got %+v, want %+v", test.got, test.want)
		}
	}
	again, err := config.Parse(config.Marshal(c), "/d")
	if err != nil || !reflect.DeepEqual(again.Channels[0], ch) {
		t.Errorf("the channel did not survive Marshal: %v", err)
	}
	undeclared, err := declaring(t, "external: true, part: 1/2", "", "", "")
	if err != nil || undeclared.Channels[0].Fingerprint() != ch.Fingerprint() {
		t.Errorf("a format changed the fingerprint: %v", err)
	}
}

func TestAFormatCannotChangeInSlotsThatHaveBegun(t *testing.T) {
	old, _ := declaring(t, "external: true", "", "", "")
	planned, _ := declaring(t, "external: true", "", "", "colour: pq")
	if err := config.CheckChange(old, planned, formatsChange.Add(-time.Minute)); err != nil {
		t.Errorf("a change that is a minute ahead was refused: %v", err)
	}
	if config.CheckChange(old, planned, formatsChange.Add(time.Second)) == nil {
		t.Error("a change in the past was accepted")
	}
}

func TestMistakesInAFormatAreNamed(t *testing.T) {
	for _, test := range []struct{ channel, video, audio, cause string }{
		{"external: true", "codec: aac", "", "expected one of h264, hevc"},
		{"external: true", "layout: stereo", "", "does not apply to a track of kind video"},
		{"external: true", "aspect: '0:0'", "", "a shape such as 16:9"},
		{"external: true", "", "codec: ac3, layout: 7.1", "cannot be declared with the codec ac3"},
		{"external: true, part: 1/2", "delay: 3", "", "at most 2 fits"},
		{"external: true", "", "delay: 24000", "at most 23999 fits"},
		{"external: false", "", "layout: 5.1", "the synthetic encoder makes only"},
	} {
		_, err := declaring(t, test.channel, test.video, test.audio, "")
		if err == nil || !strings.Contains(err.Error(), test.cause) {
			t.Errorf("%+v: got %v", test, err)
		}
	}
}
