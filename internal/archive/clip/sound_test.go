package clip

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/Eyevinn/mp4ff/mp4"

	"lockstep/internal/archive/clip/cliptest"
	"lockstep/internal/media/slate"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/plan/config"
)

func TestAClipHasEverySoundTrackWithItsLanguage(t *testing.T) {
	ch := newRecording("").Channel
	sound := ch.Tracks[len(ch.Tracks)-1]
	described, english, brazilian := sound, sound, sound
	described.Name, described.Language, described.Role = "described", "en", config.AudioDescription
	english.Name, english.Language = "english", "en"
	brazilian.Name, brazilian.Language = "brazilian", "pt-BR"
	ch.Tracks = append(ch.Tracks[:1], described, english, brazilian)
	r := recording{cliptest.NewRecording(ch, "x-x")}
	for asked, want := range map[string]string{
		"":                            "1080p und group 0 on, english eng group 1 on, described eng group 1 off, brazilian por pt-BR group 1 off",
		"brazilian english brazilian": "1080p und group 0 on, brazilian por pt-BR group 1 on, english eng group 1 off",
	} {
		req := r.request(t)
		req.Audio = strings.Fields(asked)
		var file memoryFile
		_, err := Export(t.Context(), req, &file)
		if err != nil {
			t.Fatal(err)
		}
		parsed, err := mp4.DecodeFile(bytes.NewReader(file))
		if err != nil {
			t.Fatal(err)
		}
		var tracks []string
		for _, trak := range parsed.Moov.Traks {
			language := trak.Mdia.Mdhd.GetLanguage()
			if trak.Mdia.Elng != nil {
				language += " " + trak.Mdia.Elng.Language
			}
			enabled := [...]string{"off", "on"}[trak.Tkhd.Flags&1]
			tracks = append(tracks, fmt.Sprintf("%s %s group %d %s", trak.Mdia.Hdlr.Name, language, trak.Tkhd.AlternateGroup, enabled))
		}
		if got := strings.Join(tracks, ", "); got != want {
			t.Errorf("for %q: %s", asked, got)
		}
	}
}

func TestAClipHasASoundTrackOfAnotherLayoutThatStartsOrEndsWithinIt(t *testing.T) {
	for _, pictures := range []int{0, 1} {
		for _, absent := range []int{0, 2} {
			ch := newRecording("").Channel
			sound := ch.Tracks[len(ch.Tracks)-1]
			spanish := sound
			spanish.Name, spanish.Language = "spanish", "es"
			ch.Tracks = append(ch.Tracks[:pictures], spanish, sound)
			r := recording{cliptest.NewRecording(ch, "xxx")}
			for slot := range r.Rows {
				r.describeAs(slot, pictures, slate.Track{Grid: sound.Grid}.Coded("aac", 6).Init())
			}
			r.Rows[absent].Tracks[pictures] = outcome.Choice{Marks: outcome.Absent}
			for _, recordings := range []Source{nil, r.Get} {
				req := r.request(t)
				req.Recordings = recordings
				result, err := Export(t.Context(), req, new(memoryFile))
				if err != nil || !slices.Equal(result.Tracks[pictures:], []string{sound.Name, "spanish"}) || len(result.Gaps) != 1 {
					t.Errorf("with no Spanish in slot %d, as recorded %v, the clip has %q and the gaps %v: %v", absent, recordings != nil, result.Tracks, result.Gaps, err)
				}
			}
		}
	}
}

func FuzzOtherSounds(f *testing.F) {
	f.Add(manifest.MPD(newRecording("x-x").Listing))
	f.Fuzz(func(t *testing.T, mpd []byte) {
		l := ladder{audio: []rendition{{name: "audio"}}, oneSound: true}
		if l.readOtherSounds(mpd) == nil && l.audio[0].name != "audio" {
			t.Errorf("the default sound has become %q", l.audio[0].name)
		}
	})
}
