package config

import (
	"regexp"
	"slices"
)

// Role is what an audio or text track is for. The words are those of DASH's role scheme.
type Role string

// The roles. A track with none is the programme's main sound.
const (
	Main             Role = ""
	Alternate        Role = "alternate"
	Commentary       Role = "commentary"
	Dub              Role = "dub"
	AudioDescription Role = "description"

	Caption Role = "caption"         // subtitles for the deaf and hard of hearing
	Forced  Role = "forced-subtitle" // subtitles that are shown without being asked for
)

// Description is what manifests say of a track beyond what its init segment does.
type Description struct {
	Language    string // BCP 47; overrides the init segment's
	Role        Role
	Captions    Captions // video only
	Events      Events   // not for text
	PeakBitrate int64    // of its largest segment; 0 for the usual allowance over the average
}

var languagePattern = regexp.MustCompile(`^[A-Za-z]{2,3}(-[A-Za-z0-9]{1,8}){0,4}$`)

func readDescription(field func(string) value, t *Track) (d Description) {
	d.Language = scalar(field("language"), "", "a language tag such as en or pt-BR", func(s string) (string, bool) {
		return s, languagePattern.MatchString(s)
	})
	roles, expected := []Role{Alternate, Commentary, Dub, AudioDescription}, "main, alternate, commentary, dub or description"
	if t.Kind == Text {
		roles, expected = []Role{Caption, Forced}, "main, caption or forced-subtitle"
	}
	d.Role = scalar(field("role"), Main, expected, func(s string) (Role, bool) {
		if s == "main" {
			return Main, true
		}
		return Role(s), slices.Contains(roles, Role(s))
	})
	if t.Kind == Video && d != (Description{}) {
		field("kind").failf("only an audio track has a language or a role")
	}
	if d.Captions = readCaptions(field("captions")); d.Captions != "" && t.Kind != Video {
		field("captions").failf("are inside the pictures, so only a video track has them")
	}
	if d.Events = readEvents(field("events")); d.Events != "" && t.Kind == Text {
		field("events").failf("do not apply to a text track")
	}
	if peak := field("peak_bitrate"); peak.present() {
		if d.PeakBitrate = peak.bitrate(); d.PeakBitrate < t.Bitrate {
			peak.failf("must be at least the bitrate")
		}
	}
	return d
}
