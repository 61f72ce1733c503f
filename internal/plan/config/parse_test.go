package config

import (
	"fmt"
	"os"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

func example(t testing.TB) string {
	t.Helper()
	text, err := os.ReadFile("../../../deploy/cluster.example.yaml")
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func mustParse(t testing.TB, text string) *Cluster {
	t.Helper()
	c, err := Parse([]byte(text), "/etc/lockstep")
	if err != nil {
		t.Fatalf("%v\nin\n%s", err, text)
	}
	return c
}

// everyOption is the example with its commented-out settings switched on.
func everyOption(t testing.TB) string {
	text := regexp.MustCompile(`(?m)^( +)# ([a-z_0-9]+:|  - )`).ReplaceAllString(example(t), "$1$2")
	text = strings.Replace(text, "dir: archive/north", "", 1)
	return strings.Replace(text, "    stores:  ", "    stores:\n      - {name: extra, address: 'extra:1', data: d}", 1)
}

func TestExampleGivesTheDocumentedValues(t *testing.T) {
	c := mustParse(t, example(t))
	news := c.Channel("news")
	audio := news.Tracks[1].Grid
	for what, pair := range map[string][2]any{
		"relative path":   {c.Sites[0].Stores[0].Data, "/etc/lockstep/data/ashford-store-1"},
		"listen":          {c.Sites[1].Stores[0].Listen, "127.0.0.1:8021"},
		"size":            {c.Sites[0].Stores[0].MaxDisk, int64(10 << 30)},
		"input":           {c.Source.Inputs[2].Delay, 180 * time.Millisecond},
		"first slot":      {news.First, time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC).Unix() / 2},
		"end":             {news.End, Forever},
		"bitrate":         {news.Tracks[0].Bitrate, int64(300_000)},
		"audio rate":      {audio.Rate, timeline.NewRatio(375, 8)},
		"audio timescale": {audio.Timescale, int64(48000)},
		"order":           {c.Channel("match-1").Order, [outcome.Sites]outcome.Site{0, 1, 2}},
	} {
		if pair[0] != pair[1] {
			t.Errorf("%s is %v, want %v", what, pair[0], pair[1])
		}
	}
}

func TestExampleShowsTheRealDefaults(t *testing.T) {
	optional := regexp.MustCompile(`(?m)^ *(version|credentials|window|max_source_skew|repair_after|wait_for_site|archive_span|` +
		`differ|listen|cache|epoch|segment|offset|external|slate):.*$|^retention:.*$`)
	if !reflect.DeepEqual(mustParse(t, optional.ReplaceAllString(example(t), "")), mustParse(t, example(t))) {
		t.Error("leaving out the optional keys changes the cluster")
	}
}

func TestMarshalIsReadBack(t *testing.T) {
	for _, text := range []string{example(t), everyOption(t)} {
		c := mustParse(t, text)
		if back := mustParse(t, string(Marshal(c))); !reflect.DeepEqual(back, c) {
			t.Errorf("read back differently:\n%s", Marshal(c))
		}
	}
}

func TestMistakeNamesItsLineAndCause(t *testing.T) {
	const store = "{name: coralline-store-1, "
	for _, test := range []struct{ old, wrong, cause string }{
		{"window: 10", "windw: 10", "unknown key"},
		{"archive_span: 30", "window: 30", "already set on line 8"},
		{"version: 1", "version: 2", "reads version 1"},
		{"repair_after: 250ms", "repair_after: 250", "with its unit"},
		{"retention: 10m", "retention: 30s", "two live windows, which is 40s"},
		{"name: news", "name: ../news", "expected a name"},
		{"name: news", "name: MATCH-1", "already used on line"},
		{"name: coralline-store-1", "name: ashford-store-1", "already used on line"},
		{"name: coralline-store-1", "name: operator", "credentials folder"},
		{"127.0.0.1:8031", "127.0.0.1:8011", "already used on line"},
		{"127.0.0.1:8031", "0.0.0.0:8031", "host:port"},
		{`viewers: "127.0.0.1:8050"`, `viewers: ":8041"`, "already used on line"},
		{"data: data/coralline-store-1", "data: data/ashford-store-1/", "already used on line"},
		{"data: data/coralline-store-1", "data: ~/store", "not expanded"},
		{"dir: archive/south", "dir: archive/north", "already used on line"},
		{"{dir: archive/south, ", "{", "either dir or s3"},
		{"max_disk: 10GiB", "max_disk: 1,5GiB", "a size"},
		{"max_disk: 10GiB", "max_disk: 500", "at least 1MiB"},
		{"rate: 25,", "rate: 29.97,", "write 30000/1001"},
		{"rate: 25,", "rate: 1e999999999,", "an exact number"},
		{"rate: 25,", "", "rate: is required"},
		{"rate: 25,", "rate: 25, phase: 1,", "less than one frame"},
		{"rate: 25,", "rate: 25, timescale: 0,", "timescale"},
		{"name: 360p", "name: 720p", "already used on line"},
		{"bitrate: 300k", "bitrate: 300m", "bits a second"},
		{"kind: audio, bitrate: 32k}   #", "kind: audio, rate: 48000, bitrate: 32k} #", "375/8"},
		{"ladder: studio", "ladder: studoi", "the file has [sport studio]"},
		{"start: 2026-01-01T00:00:00Z", "start: 2026-01-01 00:00", "with its zone"},
		{"# end: 2030-06-01T20:00:00Z", "end: 2025-06-01T20:00:00Z", "after start"},
		{"segment: 2 ", "segment: 2000 ", "in seconds"},
		{"segment: 2 ", "segment: 0.3 ", "a window of 11 slots"},
		{"window: 10", "window: 5", "from 6 to 1000"},
		{"{dir: archive/south, ", `{s3: {endpoint: "https://s3.example.net/media", bucket: b}, `, "takes no path"},
		{"slate: false", "slate: maybe", "true or false"},
		{"[ashford, brennan-point, coralline]", "[ashford, ashford, coralline]", "twice"},
		{"[ashford, brennan-point, coralline]", "[ashford, brennan, coralline]", "one of the sites"},
		{"loss: 0", "loss: 5", "probability"},
		{"url: http://127.0.0.1:8050", "url: south.example.net", "URL"},
		{"stores:\n      - " + store, "stores:\n      - " + store + "until: 2030-01-01T00:00:00Z, ", "no store from 2030-01-01"},
		{"stores:\n      - " + store, "stores:\n      - " + store + "from: 2030-01-01T00:00:00Z, ", "earliest slots"},
		{"# One region or more.", "  - {name: fourth}\n#", "at most 3"},
		{"# One region or more.", "---\n#", "second YAML document"},
	} {
		before, after, found := strings.Cut(example(t), test.old)
		if !found {
			t.Fatalf("the example has no %q", test.old)
		}
		_, err := Parse([]byte(before+test.wrong+after), "/")
		line := fmt.Sprintf("line %d: ", strings.Count(before, "\n")+1)
		if err == nil || !strings.HasPrefix(err.Error(), line) || !strings.Contains(err.Error(), test.cause) || strings.Contains(err.Error(), "\n") {
			t.Errorf("%q: got %v, want only %s…%s", test.wrong, err, line, test.cause)
		}
	}
}

// Stores free a segment once two regions have archived it, so two names for one place would lose data.
func TestRegionsMayNotShareABucketHoweverItIsSpelled(t *testing.T) {
	const s3 = `s3: {endpoint: "https://s3.example.net%s", bucket: b, prefix: %q}`
	for prefix, allowed := range map[string]bool{"live": false, "live/": false, "/live": false, "live-2": true} {
		text := strings.NewReplacer("dir: archive/north", fmt.Sprintf(s3, "", "live"), "dir: archive/south", fmt.Sprintf(s3, "/", prefix)).Replace(example(t))
		if _, err := Parse([]byte(text), "/"); (err == nil) != allowed || !allowed && !strings.Contains(err.Error(), "already used") {
			t.Errorf("prefix %q: %v", prefix, err)
		}
	}
}

func TestSitesMayNotChangeStoresTogether(t *testing.T) {
	for gap, allowed := range map[time.Duration]bool{29 * time.Second: false, 30 * time.Second: true} {
		c := mustParse(t, example(t))
		at := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
		c.Sites[0].Stores = append(c.Sites[0].Stores, Store{Name: "a", Address: "a:1", Data: "d", From: at})
		c.Sites[2].Stores = append(c.Sites[2].Stores, Store{Name: "b", Address: "b:1", Data: "d", Until: at.Add(gap)})
		if _, err := Parse(Marshal(c), "/"); (err == nil) != allowed {
			t.Errorf("%s apart: %v", gap, err)
		}
	}
}

func TestObjectsMustFitS3(t *testing.T) {
	large := strings.NewReplacer("archive_span: 30", "archive_span: 1000", "bitrate: 300k", "bitrate: 20M")
	mustParse(t, large.Replace(example(t)))
	if _, err := Parse([]byte(large.Replace(everyOption(t))), "/"); err == nil || !strings.Contains(err.Error(), "news/720p would make archive objects of 5.0 GB") {
		t.Error(err)
	}
}

func manyChannels(t testing.TB, n int) []byte {
	text := []byte(example(t))
	for i := range n {
		text = fmt.Appendf(text, "  - {name: ch%d, ladder: sport, start: 2026-01-01T00:00:00Z}\n", i)
	}
	return text
}

func TestTooManyChannelsAreRefused(t *testing.T) {
	if _, err := Parse(manyChannels(t, MaxChannels), "/"); err == nil || !strings.Contains(err.Error(), "at most 100000") {
		t.Errorf("got %v", err)
	}
}

func BenchmarkParse4000Channels(b *testing.B) {
	text := manyChannels(b, 4000)
	for b.Loop() {
		if _, err := Parse(text, "/"); err != nil {
			b.Fatal(err)
		}
	}
}

// FuzzParse demands that whatever is accepted survives a round trip and has a store for its slots.
func FuzzParse(f *testing.F) {
	f.Add([]byte(example(f)))
	f.Add([]byte(everyOption(f)))
	f.Add(Marshal(mustParse(f, everyOption(f))))
	f.Add([]byte("sites: &a [*a, *a, *a]\nladders: {a: *a}"))
	f.Fuzz(func(t *testing.T, text []byte) {
		c, err := Parse(text, "/")
		if err != nil {
			return
		}
		if back, err := Parse(Marshal(c), "/"); err != nil || !reflect.DeepEqual(back, c) {
			t.Fatalf("read back differently (%v):\n%s", err, Marshal(c))
		}
		for _, ch := range c.Channels {
			for _, tenure := range c.Tenures(0, ch) {
				if tenure.Store == "" {
					t.Fatalf("%s has no store from slot %d", ch.Name, tenure.From)
				}
			}
		}
	})
}
