package config

import (
	"net/url"
	"strings"
)

// Breaks is what an output does at ad breaks, beside marking them.
type Breaks struct {
	Split         bool   // segments are cut at each splice, and each break is a Period
	Interstitials string // the URL of an HLS asset list, or ""
}

// TargetDuration returns that of a channel's playlists, in seconds. A segment that starts at a splice may last nearly two slots.
func (b Breaks) TargetDuration(ch *Channel) int64 {
	if !b.Split {
		return ch.TargetDuration()
	}
	if ch.HasParts() {
		ch = ch.Joined()
	}
	target := 2 * ch.TargetDuration()
	for i := range ch.Tracks {
		if t := &ch.Tracks[i]; t.From == 0 {
			target = max(target, (4*t.mostTicks()+t.Grid.Timescale)/(2*t.Grid.Timescale))
		}
	}
	return target
}

func readBreaks(field func(string) value) Breaks {
	return Breaks{
		Split: scalar(field("breaks"), false, "split", func(s string) (bool, bool) { return true, s == "split" }),
		Interstitials: scalar(field("interstitials"), "", "an http:// or https:// URL with no user or fragment, and with other signs percent-encoded", func(s string) (string, bool) {
			u, err := url.Parse(s)
			isOdd := func(r rune) bool { return r <= ' ' || r > '~' || strings.ContainsRune(`"#<>\{}`, r) }
			return s, err == nil && (u.Scheme == "http" || u.Scheme == "https") && u.Hostname() != "" && u.User == nil && !strings.ContainsFunc(s, isOdd)
		}),
	}
}

func (b Breaks) marshal(settings mapping) {
	if b.Split {
		settings.set("breaks", "split")
	}
	settings.set("interstitials", b.Interstitials)
}
