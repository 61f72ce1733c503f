package config

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
)

func TestAnEncodingThatCannotWorkIsRefused(t *testing.T) {
	const plan = `
sites:
  - {name: a, stores: [{name: a1, address: 'a:1', data: d}], encoders: [{name: a2, address: 'a:2', push: 'a:1935'}]}
  - {name: b, stores: [{name: b1, address: 'b:1', data: d}], encoders: [{name: b2, address: 'b:2'}]}
  - {name: c, stores: [{name: c1, address: 'c:1', data: d}], encoders: [{name: c2, address: 'c:2'}]}
regions: [{name: r, archive: {dir: archive}, packagers: [{name: r1, address: 'r:1', viewers: ':80', data: d}]}]
ladders: {l: [{name: v, kind: video, width: 640, height: 360, bitrate: 1M, %s}, {name: s, kind: audio, bitrate: 96k, copy: true}]}
channels: [{name: ch, ladder: l, start: 2030-01-01T00:00:00Z, %s}]
`
	const push = "feed: {input: push, backup: push, conceal: false, key: streamkey-0123456789abcdef}"
	for _, c := range []struct{ track, channel, cause string }{
		{"rate: 30, copy: true", push, ""},
		{"rate: 30, preset: medium", push + ", part: 1/2", ""},
		{"rate: 30000/1001, copy: true", push + ", segment: 2.002", ""},
		{"rate: 30000/1001, copy: true", push, "set `segment` to 2.002"},
		{"rate: 30, copy: true", push + ", part: 1/2", "no parts"},
		{"rate: 30, copy: true, preset: fast", push, "only for pictures that are encoded"},
		{"rate: 30, preset: placebo", push, "one of ultrafast"},
		{"rate: 30", "external: true", "for a channel with a feed"},
	} {
		cluster, err := Parse(fmt.Appendf(nil, plan, c.track, c.channel), "/")
		if (err == nil) != (c.cause == "") || !strings.Contains(fmt.Sprint(err), c.cause) {
			t.Errorf("%s with %s: got %v, want %q", c.track, c.channel, err, c.cause)
		} else if err == nil {
			again, err := Parse(Marshal(cluster), "/")
			if err != nil || !reflect.DeepEqual(again.Channels, cluster.Channels) || again.Gateways()[0].Push != "a:1935" {
				t.Errorf("%v in\n%s", err, Marshal(cluster))
			}
		}
	}
}
