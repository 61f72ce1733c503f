package manifest

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

func TestDifferentSoundsOfOneLanguageAndRoleHaveSetsOfTheirOwn(t *testing.T) {
	ch := news()
	sound := ch.Tracks[slices.IndexFunc(ch.Tracks, func(t config.Track) bool { return t.Kind == config.Audio })]
	ch.Tracks = slices.DeleteFunc(ch.Tracks, func(t config.Track) bool { return t.Kind == config.Audio })
	for i, name := range []string{"home", "away", "home-low"} {
		sound.Name, sound.PID = name, uint16(0x101+i%2)
		ch.Tracks = append(ch.Tracks, sound)
	}
	// The first two slots were published before the sounds were recorded.
	l := history{ch, make([]int, 4)}.whole(Event)
	for _, row := range l.Rows {
		record := presentation.Record{Version: outcome.Corrected}
		if row.From >= l.Rows[0].From+2 {
			record = presentation.Record{Version: outcome.Recorded, Sounds: ch.Sounds()}
		}
		nameRecord(l.Inits, row, record)
	}
	var sets []string
	for _, set := range regexp.MustCompile(`(?s)contentType="audio".*?</AdaptationSet>`).FindAllString(string(MPD(l)), -1) {
		var words []string
		for _, match := range regexp.MustCompile(`<Label>([^<]+)|<Representation id="([^"]+)`).FindAllStringSubmatch(set, -1) {
			words = append(words, strings.ToUpper(match[1])+match[2])
		}
		sets = append(sets, strings.Join(words, " "))
	}
	if want := []string{"home away home-low", "HOME home home-low", "AWAY away"}; !slices.Equal(sets, want) {
		t.Errorf("the sets are %q, want %q", sets, want)
	}
}

func TestEachBitrateOfASoundHasAnHLSGroupOfItsOwn(t *testing.T) {
	ch := news()
	high, low, spanish := ch.Tracks[2], ch.Tracks[2], ch.Tracks[2]
	high.Name, low.Name, low.Bitrate, spanish.Name, spanish.Language = "high", "low", 48_000, "spanish", "es"
	ch.Tracks = append(ch.Tracks[:2], low, high, spanish)
	for version, want := range map[outcome.Version]string{
		outcome.Corrected: "0 low low, 0 high high, 0 spanish spanish, 0 720p, 0 360p",
		outcome.Recorded:  "0 low high, 0 spanish spanish, 0-1 low low, 0-1 spanish spanish, 0 720p, 0-1 360p",
	} {
		l := history{ch, make([]int, 1)}.whole(Live)
		nameRecord(l.Inits, l.Rows[0], presentation.Record{Version: version})
		var got []string
		for _, match := range regexp.MustCompile(`"audio-([\d-]+)"(?:,NAME="(\w+)".*URI="|\n)(\w+)`).FindAllStringSubmatch(string(Master(l)), -1) {
			got = append(got, strings.Join(strings.Fields(strings.Join(match[1:], " ")), " "))
		}
		if strings.Join(got, ", ") != want {
			t.Errorf("at version %d the groups are %q", version, got)
		}
	}
}
