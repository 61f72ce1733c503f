package manifest

import (
	"bytes"
	"flag"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

var update = flag.Bool("update", false, "rewrite the files in testdata")

// TestGolden pins the bytes: during an upgrade, old and new packagers serve the same viewers.
func TestGolden(t *testing.T) {
	ch := news()
	ch.First = today
	h := history{ch, []int{0, 0, 0, 0, 7, 7, 0, 0, 1, 0, 0, 0}}
	live := h.listing(Live, today+2, h.end(), false)

	event := h.whole(Event)
	event.Query = "start=2026-12-23T04%3A26%3A40Z"
	event.Backups = []string{"https://east.example.com", "https://west.example.com/tv/"}

	recording := h.listing(Recording, today+3, today+8, true)
	recording.Query = "start=2026-12-23T04%3A26%3A46Z&end=2026-12-23T04%3A26%3A56Z"

	ended := h.listing(Live, today+9, h.end(), false)
	ended.Ended = true

	slated := *ch
	slated.Slate, slated.External = true, true
	slate := h.listing(Live, today+3, today+10, false)
	slate.Channel = &slated

	silent := h.listing(Live, today+4, today+6, false)
	for _, l := range []Listing{live, event, recording, ended, slate, silent} {
		inVersion(l, outcome.Newest, today)
	}

	steered := event
	steered.Delivery = config.Delivery{CDNs: []config.CDN{{Name: "b", URL: "https://b.example"}, {Name: "a", URL: "https://a.example/tv"}}, Carried: []string{"token", "user"}}

	all := map[string][]byte{
		"steered-master.m3u8": Master(steered),
		"steered.mpd":         MPD(steered),
		"master.m3u8":         Master(live),
		"master-backups.m3u8": Master(event),
		"live.m3u8":           Media(live, 0, false),
		"live.mpd":            MPD(live),
		"event-delta.m3u8":    Media(event, 2, true),
		"event-backups.mpd":   MPD(event),
		"recording.m3u8":      Media(recording, 1, false),
		"recording.mpd":       MPD(recording),
		"ended.m3u8":          Media(ended, 0, false),
		"ended.mpd":           MPD(ended),
		"slate.m3u8":          Media(slate, 1, false),
		"slate.mpd":           MPD(slate),
		"one-kind.mpd":        MPD(history{ch, []int{0, 4, 4, 3, 5}}.whole(Recording)),
		"silent.mpd":          MPD(silent),
	}
	maps.Copy(all, protectedManifests())
	for name, got := range all {
		path := filepath.Join("testdata", name)
		if *update {
			if err := os.WriteFile(path, got, 0o644); err != nil {
				t.Fatal(err)
			}
		}
		if want, err := os.ReadFile(path); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s differs (%v); got:\n%s", path, err, got)
		}
	}
}

func TestUsersTextStaysText(t *testing.T) {
	const hostile = "a\"\n#EXT-X-ENDLIST<b>&$Time$,"
	ch := news()
	ch.Name, ch.Tracks[0].Name, ch.Tracks[2].Name, ch.Slate = hostile, hostile, hostile+"2", true
	l := history{ch, []int{0, 5}}.whole(Event)
	l.Query, l.Backups = hostile, []string{"https://example.com/" + hostile}

	for _, text := range [][]byte{Master(l), Media(l, 0, false), MPD(l)} {
		for _, markup := range []string{`a"` + "\n", "#EXT-X-ENDLIST", "<b>", "$Time$,"} {
			if strings.Contains(string(text), markup) {
				t.Errorf("%q came through in:\n%s", markup, text)
			}
		}
	}
	parseMPD(t, MPD(l))
}

func BenchmarkRender(b *testing.B) {
	ch := news()
	ch.First = today
	h := history{ch, make([]int, 6*1800)}
	live, match := h.listing(Live, today, today+30, false), h.whole(Event)
	split, broken := live, scheduled(Live, 30, config.Breaks{}, [3]time.Duration{20800, 47000})
	splitBroken := broken
	split.Split, splitBroken.Split = true, true
	for name, render := range map[string]func() []byte{
		"split-playlist":       func() []byte { return Media(split, 0, false) },
		"break-playlist":       func() []byte { return Media(broken, 0, false) },
		"split-break-playlist": func() []byte { return Media(splitBroken, 0, false) },
		"live-playlist":        func() []byte { return Media(live, 0, false) },
		"live-mpd":             func() []byte { return MPD(live) },
		"6-hours-playlist":     func() []byte { return Media(match, 0, false) },
		"6-hours-delta":        func() []byte { return Media(match, 0, true) },
		"6-hours-mpd":          func() []byte { return MPD(match) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				b.SetBytes(int64(len(render())))
			}
		})
	}
}
