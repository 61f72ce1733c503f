package config

import (
	"strings"
	"testing"
)

const twoSites = `
credentials: certs
sites:
  - {name: a, tiebreaker: true, stores: [{name: a1, address: "a:1", data: d}]}
  - {name: b, encoders: [{name: be, address: "b:2"}], stores: [{name: b1, address: "b:1", data: d}]}
  - {name: c, encoders: [{name: ce, address: "c:2"}], stores: [{name: c1, address: "c:1", data: d}]}
regions:
  - {name: r, archive: {dir: archive}, packagers: [{name: p, address: "p:1", viewers: ":2", data: d}]}
ladders:
  small: [{name: v, kind: video, rate: 25, width: 320, height: 180, bitrate: 100000}]
channels:
  - name: match
    ladder: small
    start: 2030-01-01T00:00:00Z
    order: [a, c, b]
    feed: {input: {b: "udp://0.0.0.0:5000", c: "udp://0.0.0.0:5001"}, backup: {b: "udp://0.0.0.0:5002", c: "udp://0.0.0.0:5003"}, use: backup}
`

func TestATiebreakerNeedsNoInputAndComesLast(t *testing.T) {
	c, err := Parse([]byte(twoSites), "/")
	if err == nil {
		c, err = Parse(Marshal(c), "/")
	}
	if err != nil {
		t.Fatal(err)
	}
	ch := c.Channels[0]
	c.Sites[2].DrainFrom = ch.Start(ch.First)
	if order := c.Preference(ch, ch.First); order[0] != 1 || order[1] != 2 || order[2] != 0 {
		t.Errorf("the order is %v", order)
	}
	if !ch.Feed.HasBackup() || ch.Feed.Sources(0) != nil || len(c.FeedPorts(ch)) != 4 {
		t.Errorf("the feed is %+v, on the ports %v", ch.Feed, c.FeedPorts(ch))
	}
}

func TestMistakesAboutATiebreakerAreNamed(t *testing.T) {
	for _, mistake := range [][3]string{
		{"{name: b, encoders: [{name: be, address: \"b:2\"}],", "{name: b, tiebreaker: true,", "a is one already"},
		{"tiebreaker: true,", "tiebreaker: true, encoders: [{name: ae, address: \"a:2\"}],", "a is a tiebreaker, and so has none"},
		{"tiebreaker: true,", "", "give that site `tiebreaker: true`"},
		{"tiebreaker: true,", "encoders: [{name: ae, address: \"a:2\"}],", "needs an address for a"},
		{"    order: [a, c, b]", "    distrust: [{site: b, from: 2030-01-02T00:00:00Z}, {site: c, from: 2030-01-02T00:00:00Z}]", "leaves no site"},
	} {
		_, err := Parse([]byte(strings.Replace(twoSites, mistake[0], mistake[1], 1)), "/")
		if err == nil || !strings.Contains(err.Error(), mistake[2]) {
			t.Errorf("%s: wanted %q, and got %v", mistake[1], mistake[2], err)
		}
	}
}
