package config

import (
	"reflect"
	"strings"
	"testing"
	"time"
)

func withFeed(t *testing.T, feed string) string {
	return strings.Replace(example(t), "\nchannels:", "\nchannels:\n  - {name: fed, ladder: fed, start: '2026-01-01T00:00:00Z', part: 1/2, feed: "+feed+"}", 1)
}

func parseFeed(t *testing.T, feed string) (*Cluster, error) {
	ladder := "\nladders:\n  fed: [{name: v, kind: video, rate: 25, bitrate: 1M, width: 640, height: 360}]"
	return Parse([]byte(strings.Replace(withFeed(t, feed), "\nladders:", ladder, 1)), "/etc/lockstep")
}

func TestAFeedIsReadBackAsItWasWritten(t *testing.T) {
	c, err := parseFeed(t, "{input: 'udp://127.0.0.1:5000', backup: 'udp://:5001', backup_program: 3, colour: hlg, delay: {ashford: 2.5s}, backup_delay: {brennan-point: -3s}, relay: a.mp4, offset: 0, new_offsets: [{from: '2026-02-01T00:00:00Z', offset: 8589934591}]}")
	if err != nil {
		t.Fatal(err)
	}
	ch := c.Channel("fed")
	change := ch.SlotAt(time.Date(2026, 2, 1, 0, 0, 0, 0, time.UTC))
	if ticks, until := ch.Feed.OffsetAt(change - 1); ticks != 0 || until != change || !ch.External || ch.Feed.Colour != HLG || ch.Feed.Relay != "/etc/lockstep/a.mp4" {
		t.Errorf("it is read as %+v", ch.Feed)
	}
	if back := mustParse(t, string(Marshal(c))).Channel("fed"); !reflect.DeepEqual(back.Feed, ch.Feed) {
		t.Errorf("%+v comes back as %+v", ch.Feed, back.Feed)
	}
}

func TestAMistakeInAFeedIsNamed(t *testing.T) {
	for feed, want := range map[string]string{
		"{input: 'udp://:5000', offset: 0, backup: 'udp://:5000'}":                         "cannot be told from the input",
		"{input: 'udp://:5000', offset: 0, backup: 'srt://:5000?mode=listener'}":           "cannot be told from the input",
		"{input: 'udp://:5000', offset: 0, backup: {ashford: 'udp://:5001'}}":              "brennan-point",
		"{input: 'udp://:5000', offset: 0, backup_program: 2}":                             "needs a backup",
		"{input: 'udp://:5000', delay: {ashford: 11s}}":                                    "from -10s to 10s",
		"{input: 'udp://:5000', delay: {ashford: 6s, brennan-point: -6s}}":                 "over 10s apart",
		"{input: 'udp://:5000', delay: 2s}":                                                "delay",
		"{input: 'udp://:5000', backup_delay: {ashford: 2s}}":                              "needs a backup",
		"{input: 'udp://:5000', colour: hdr}":                                              "one of",
		"{offset: 0}":                                                                      "input",
		"{input: 'udp://:5000', offset: -1}":                                               "offset",
		"{input: 'udp://:5000', new_offsets: [{from: '2026-02-01T00:00:00Z', offset: 1}]}": "needs an offset",
		"{input: 'rtmp://127.0.0.1:5000', offset: 0}":                                      FeedURLForm,
		"{input: {ashford: 'udp://:5000'}, offset: 0}":                                     "brennan-point",
		"{input: 'srt://127.0.0.1:5000', offset: 0, relay: video.mp4}":                     "unicast",
	} {
		if _, err := parseFeed(t, feed); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want a word of %q", feed, err, want)
		}
	}
}

func TestANewOffsetNeedsNotice(t *testing.T) {
	old, _ := parseFeed(t, "{input: 'udp://:5000', offset: 1}")
	for feed, allowed := range map[string]bool{
		"{input: 'udp://:5000'}":            true,
		"{input: 'udp://:5001', offset: 1}": true,
		"{input: 'udp://:5000', offset: 2}": false,
		"{input: 'udp://:5000', offset: 1, new_offsets: [{from: '2030-06-01T18:00:02Z', offset: 2}]}": false,
		"{input: 'udp://:5000', offset: 1, new_offsets: [{from: '2030-06-01T18:01:00Z', offset: 2}]}": true,
	} {
		next, _ := parseFeed(t, feed)
		if err := CheckChange(old, next, time.Date(2030, 6, 1, 18, 0, 0, 0, time.UTC)); (err == nil) != allowed {
			t.Errorf("%s: %v", feed, err)
		}
	}
}

func TestABackupTakesItsPortAndHidesItsPassphrase(t *testing.T) {
	c, err := parseFeed(t, "{input: 'udp://:5000', offset: 0, backup: 'srt://:5001?mode=listener&passphrase=open-sesame'}")
	if err != nil {
		t.Fatal(err)
	}
	if shown := string(Marshal(c.WithoutSecrets())); strings.Contains(shown, "open-sesame") {
		t.Errorf("a reader is shown:\n%s", shown)
	}
	other, _ := parseFeed(t, "{input: 'udp://:5001', offset: 0}")
	ports := c.FeedPorts(c.Channel("fed"))
	if len(ports) != 6 || c.CheckSharedPort(ports[1], c.Channel("fed"), other.Channel("fed")) == nil {
		t.Errorf("it takes the ports %v, and another channel may have the backup's", ports)
	}
}
