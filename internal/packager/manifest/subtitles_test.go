package manifest

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

// subtitled lists six slots of pictures and two text tracks, of which every other slot may have no subtitles.
func subtitled(form Form, withGaps bool) Listing {
	two := timeline.NewRatio(2, 1)
	pictures, _ := timeline.NewGrid(two, timeline.NewRatio(25, 1), timeline.Ratio{}, 0)
	words, _ := config.TextGrid(two)
	l := Listing{Form: form, PeriodStart: 100, Inits: outcome.Inits{}, Channel: &config.Channel{
		Name: "news", Epoch: time.Unix(0, 0), Segment: two, End: config.Forever, Slate: true,
		Tracks: []config.Track{
			{Name: "v", Kind: config.Video, Grid: pictures, Bitrate: 8000, Width: 64, Height: 64, Description: config.Description{Captions: "CC1=en CC3=es SERVICE2=es"}},
			{Name: "en", Kind: config.Text, Codec: config.WebVTT, Grid: words, Bitrate: 8000, Description: config.Description{Language: "en", Role: config.Caption}},
			{Name: "nl", Kind: config.Text, Codec: config.IMSC, Grid: words, Bitrate: 8000, Description: config.Description{Language: "nld"}},
		},
	}}
	for n := int64(100); n < 106; n++ {
		text := outcome.Choice{Marks: outcome.Text}
		if !withGaps || n%2 == 1 {
			text.Value = outcome.Value{Size: 99, Init: outcome.DigestOf(nil)}
		}
		row := outcome.Row{From: n, To: n + 1, Tracks: []outcome.Choice{{Value: outcome.Value{Size: 99}}, text, text}}
		if form == Live {
			l.Rows = append(l.Rows, row)
		} else {
			l.Rows = AppendFolded(l.Rows, row)
		}
	}
	return l
}

func allManifests(l Listing) []byte {
	return bytes.Join([][]byte{Master(l), MPD(l), Media(l, 0, false), Media(l, 1, false), Media(l, 2, false)}, nil)
}

func TestMissingSubtitlesAreFlaggedAndChangeNothingElse(t *testing.T) {
	flags := regexp.MustCompile(`(?m)^(#EXT-X-DATERANGE:ID="no-|<FailoverContent).*\n`)
	for _, form := range []Form{Live, Event, Recording} {
		with := allManifests(inVersion(subtitled(form, true), outcome.Corrected, 100))
		without := allManifests(inVersion(subtitled(form, false), outcome.Corrected, 100))
		for flag, want := range map[string]int{
			noSubtitlesClass: 6, "<FCS ": 6, `<FCS t="18360000" d="180000"/>`: 2,
			`ID="no-nl-102",CLASS="urn:lockstep:no-subtitles:1",START-DATE="1970-01-01T00:03:24.000Z",DURATION=2.000000`: 1,
		} {
			if got := bytes.Count(with, []byte(flag)); got != want {
				t.Errorf("form %d has %s %d times, want %d", form, flag, got, want)
			}
		}
		if !bytes.Equal(flags.ReplaceAll(with, nil), without) {
			t.Errorf("with gaps:\n%s\nwithout:\n%s", with, without)
		}
	}
}

func TestMissingSubtitlesChangeNoManifestOfAnEarlierRelease(t *testing.T) {
	for _, form := range []Form{Live, Event, Recording} {
		if with, without := allManifests(subtitled(form, true)), allManifests(subtitled(form, false)); !bytes.Equal(with, without) {
			t.Errorf("with gaps:\n%s\nwithout:\n%s", with, without)
		}
	}
}

func TestSubtitlesAndCaptionsAreDeclared(t *testing.T) {
	all := string(allManifests(subtitled(Live, true)))
	for _, want := range []string{
		`#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="text-0",NAME="nl",LANGUAGE="nl",AUTOSELECT=YES,URI="nl/media.m3u8"`,
		"#EXT-X-VERSION:7\n",
		`#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID="captions",NAME="CC3",LANGUAGE="es",INSTREAM-ID="CC3"`,
		`CLOSED-CAPTIONS="captions",SUBTITLES="text-0"`, "transcribes-spoken-dialog",
		`cea-608:2015" value="CC1=eng;CC3=spa"`, `cea-708:2015" value="2=lang:spa"`, `value="caption"`, `codecs="wvtt"`, `codecs="stpp.ttml.im1t"`,
		"#EXT-X-MEDIA-SEQUENCE:100\n#EXT-X-PROGRAM-DATE-TIME:1970-01-01T00:03:20.000Z\n#EXTINF:2.000000,\n18000000.vtt\n",
	} {
		if !strings.Contains(all, want) {
			t.Errorf("no %s in\n%s", want, all)
		}
	}
}

func TestARangeOffersSubtitlesThatStartWithinIt(t *testing.T) {
	lacking := openbug.Expect(t, "range-lacks-partial-subtitles", "has no subtitles")
	l := subtitled(Recording, false)
	l.Rows[0].Tracks = slices.Clone(l.Rows[0].Tracks)
	for _, track := range l.tracksOf(config.Text) {
		l.Rows[0].Tracks[track] = outcome.Choice{Marks: outcome.Absent}
	}
	if !bytes.Contains(Master(inVersion(l, outcome.Newest, 100)), []byte("TYPE=SUBTITLES")) {
		lacking.Errorf("the master playlist has no subtitles")
	}
}
