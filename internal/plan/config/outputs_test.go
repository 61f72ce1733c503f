package config

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
)

func withOutputs(t *testing.T, outputs string) string {
	return example(t) + "\noutputs: " + outputs + "\n"
}

func TestOutputsAreReadBackAsWritten(t *testing.T) {
	c := mustParse(t, withOutputs(t, `{uk: {filter: "video_height:0-720;audio_language:en,es", window: 2h, delay: 30s, secrets_file: /etc/uk},
  all: {cdns: [{name: b, url: "https://b.example"}, {name: a, url: "https://a.example/tv"}], carry_query: [token]},
  ads: {breaks: split, interstitials: "https://ads.example/list?k=v"}}`))
	uk, _ := c.Output("uk")
	if uk.Window != 2*time.Hour || uk.Delay != 30*time.Second || uk.SecretsFile != "/etc/uk" || len(c.Outputs) != 3 {
		t.Fatalf("they were read as %+v", c.Outputs)
	}
	if back := mustParse(t, string(Marshal(c))); !reflect.DeepEqual(back.Outputs, c.Outputs) {
		t.Errorf("they were read back as %+v", back.Outputs)
	}
}

func TestAMistakeInAnOutputIsNamed(t *testing.T) {
	for outputs, cause := range map[string]string{
		`{"a/b": {}}`:               "a/b",
		`{uk: {cdns: [{name: a}]}}`: "url",
		`{uk: {cdns: [{name: a, url: "http://a"}, {name: a, url: "http://b"}]}}`: "another CDN",
		`{uk: {carry_query: ["a&b"]}}`:                                           "letters",
		`{uk: {carry_query: [start]}}`:                                           "already",
		`{uk: {breaks: true}}`:                                                   "split",
		`{uk: {interstitials: 'https://a/"'}}`:                                   "percent-encoded",
		`{uk: }`:                                                                 "write {}",
		`{uk: {window: 25h}}`:                                                    "window",
		`{uk: {secret: x}}`:                                                      "unknown key",
		`{uk: {filter: "height:720"}}`:                                           "video_height",
		`{uk: {filter: "video_height:720-0"}}`:                                   "range",
		`{uk: {filter: "video_height"}}`:                                         "range",
		`{uk: {filter: "audio_language:e!"}}`:                                    "not a language",
	} {
		if _, err := Parse([]byte(withOutputs(t, outputs)), "/"); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s gave %v", outputs, err)
		}
	}
}

func TestOnlyAnOutputsSecretsAndCDNsCanChange(t *testing.T) {
	old := mustParse(t, withOutputs(t, `{uk: {window: 1h}}`))
	for outputs, allowed := range map[string]bool{
		`{uk: {window: 1h, secrets_file: /a}, live: {secrets_file: /b}}`: true,
		`{uk: {window: 1h, cdns: [{name: a, url: "http://a"}]}}`:         true,
		`{uk: {window: 1h, carry_query: [token]}}`:                       false,
		`{uk: {window: 1h, breaks: split}}`:                              false,
		`{fr: {delay: 1m}}`:                                              true,
		`{uk: {window: 2h}}`:                                             false,
		`{uk: {window: 1h, delay: 2s}}`:                                  false,
		`{uk: {window: 1h, filter: "video_height:1"}}`:                   false,
		`{uk: {window: 1h}, live: {delay: 2s}}`:                          false,
	} {
		if err := CheckChange(old, mustParse(t, withOutputs(t, outputs)), time.Now()); (err == nil) != allowed {
			t.Errorf("%s gave %v", outputs, err)
		}
	}
}

func filteredChannel() *Channel {
	video := func(name string, height int, rate int64) Track {
		return Track{Name: name, Kind: Video, Height: height, Bitrate: int64(height) * 1000, Grid: timeline.Grid{Rate: timeline.NewRatio(rate, 1001)}}
	}
	spoken := func(name string, kind Kind, language string) Track {
		return Track{Name: name, Kind: kind, Bitrate: 128_000, Description: Description{Language: language}}
	}
	return &Channel{Tracks: []Track{
		video("hd", 1080, 60000), video("sd", 540, 30000),
		spoken("british", Audio, "en-GB"), spoken("spanish", Audio, "spa"), spoken("crowd", Audio, ""), spoken("text", Text, "fr"),
	}}
}

func TestAFilterLeavesOutTracksOfItsOwnKind(t *testing.T) {
	ch := filteredChannel()
	for text, want := range map[string]string{
		"":                                    "",
		"video_height:0-720":                  "hd",
		"VIDEO_HEIGHT: 540, 1080;":            "",
		"video_framerate:29.97":               "hd",
		"video_bitrate:600000-9e6":            "sd",
		"audio_language:en,es":                "crowd",
		"audio_language:eng,und":              "spanish",
		"audio_language:en-US":                "british spanish crowd",
		"subtitle_language:de":                "text",
		"video_height:1;audio_bitrate:128000": "hd sd",
	} {
		filter, err := ParseFilter(text)
		var names []string
		for i, track := range ch.Tracks {
			if filter.Excluded(ch).Has(i) {
				names = append(names, track.Name)
			}
		}
		if got := strings.Join(names, " "); err != nil || got != want {
			t.Errorf("%q leaves out %q (%v), want %q", text, got, err, want)
		}
	}
}

func FuzzParseFilter(f *testing.F) {
	f.Add("video_height:0-720;audio_language:en,es")
	f.Add(";video_framerate:nan-inf")
	f.Fuzz(func(t *testing.T, text string) {
		once, err := ParseFilter(text)
		if err != nil || 2*len(text) >= maxFilterBytes {
			return
		}
		twice, err := ParseFilter(text + ";" + text)
		if ch := filteredChannel(); err != nil || twice.Excluded(ch) != once.Excluded(ch) {
			t.Errorf("saying it twice changes it: %v", err)
		}
	})
}
