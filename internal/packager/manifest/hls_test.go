package manifest

import (
	"bytes"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"pgregory.net/rapid"

	"lockstep/internal/outcome"
)

func parseMedia(t rapid.TB, text []byte) *playlist.Media {
	var m playlist.Media
	if err := m.Unmarshal(text); err != nil {
		t.Fatalf("%v in:\n%s", err, text)
	}
	return &m
}

func TestPlaylistListsEverySlotAsDecided(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := drawHistory(t)
		track := rapid.IntRange(0, 2).Draw(t, "track")
		g := h.ch.Tracks[track].Grid
		text := Media(h.whole(rapid.SampledFrom([]Form{Live, Event, Recording}).Draw(t, "form")), track, false)
		m := parseMedia(t, text)
		if int64(m.MediaSequence) != h.ch.First || len(m.Segments) != len(h.gaps) {
			t.Fatalf("wrong slots in:\n%s", text)
		}
		for i, s := range m.Segments {
			n := h.ch.First + int64(i)
			uri := fmt.Sprintf("%d.m4s", g.Name(n))
			if h.lost(n, track) && h.ch.Slate {
				uri = "slate/" + uri
			}
			start, end := g.FrameTime(g.FirstFrame(n)), g.FrameTime(g.FirstFrame(n+1))
			flagged := strings.Contains(string(text), fmt.Sprintf(`ID="slate-%d"`, n))
			switch {
			case s.URI != uri, s.Gap != (h.lost(n, track) && !h.ch.Slate), flagged != (h.ch.Slate && h.gaps[i]&^paused != 0):
				t.Fatalf("slot %d is wrongly named or marked in:\n%s", n, text)
			case (s.Duration - (end - start)).Abs() > 502*time.Nanosecond:
				t.Fatalf("slot %d lasts %v, listed as %v", n, end-start, s.Duration)
			case s.Duration.Round(time.Second) > time.Duration(m.TargetDuration)*time.Second:
				t.Fatalf("%v is over the target duration of %d", s.Duration, m.TargetDuration)
			case !s.DateTime.Equal(h.ch.Epoch.Add(start).Truncate(time.Millisecond)):
				t.Fatalf("slot %d is dated %v", n, s.DateTime)
			}
		}
	})
}

func TestSlidingWindowNeverRewritesAnEntry(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := drawHistory(t)
		all := parseMedia(t, Media(h.whole(Event), 0, false))
		for from := h.ch.First; from < h.end(); from++ {
			window := parseMedia(t, Media(h.listing(Live, from, min(from+6, h.end()), false), 0, false))
			if want := all.Segments[from-h.ch.First:][:len(window.Segments)]; !reflect.DeepEqual(window.Segments, want) {
				t.Fatalf("the window from slot %d differs from the whole history", from)
			}
		}
	})
}

func TestEventPlaylistOnlyGrows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := drawHistory(t)
		var before []byte
		for to := h.ch.First + 1; to <= h.end(); to++ {
			after := Media(h.listing(Event, h.ch.First, to, true), 1, false)
			if !bytes.HasPrefix(after, before) {
				t.Fatalf("before:\n%s\nafter:\n%s", before, after)
			}
			before = after
		}
	})
}

func TestDeltaSkipsOnlyWhatIsPastTheBoundary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := drawHistory(t)
		l := h.listing(Event, h.ch.First, h.end(), true)
		fullText, deltaText := Media(l, 0, false), Media(l, 0, true)
		full, delta := parseMedia(t, fullText), parseMedia(t, deltaText)
		skipped := 0
		if delta.Skip != nil {
			skipped = delta.Skip.SkippedSegments
		}
		if delta.MediaSequence != full.MediaSequence || !reflect.DeepEqual(delta.Segments, full.Segments[skipped:]) {
			t.Fatalf("the delta is not the playlist's tail:\n%s", deltaText)
		}
		if tag := []byte("#EXT-X-DATERANGE"); bytes.Count(deltaText, tag) != bytes.Count(fullText, tag) {
			t.Fatalf("the delta drops date ranges:\n%s", deltaText)
		}
		var kept time.Duration
		for _, s := range delta.Segments {
			kept += s.Duration
		}
		const rounding = 20 * time.Microsecond
		if until := *full.ServerControl.CanSkipUntil; skipped > 0 && kept+rounding < until || kept-delta.Segments[0].Duration > until+rounding {
			t.Fatalf("the delta keeps %v with a boundary of %v", kept, until)
		}
	})
}

func TestBytesDependOnlyOnOutcomes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := drawHistory(t)
		form := rapid.SampledFrom([]Form{Live, Event, Recording}).Draw(t, "form")
		here, there := h.whole(form), h.listing(form, h.ch.First, h.end(), true)
		for _, row := range there.Rows {
			for i := range row.Tracks {
				row.Tracks[i].Holders = outcome.SiteSet(rapid.IntRange(0, 7).Draw(t, "holders"))
			}
		}
		if !bytes.Equal(Media(here, 0, false), Media(there, 0, false)) || !bytes.Equal(MPD(here), MPD(there)) {
			t.Fatal("holders, or the way in which gaps are grouped in rows, reached a manifest")
		}
	})
}

func TestMasterListsTheLadderForEachRegion(t *testing.T) {
	ch := news()
	l := history{ch, []int{0}}.whole(Recording)
	l.Query, l.Backups = "start=a&end=b", []string{"https://east.example.com/"}
	var m playlist.Multivariant
	if err := m.Unmarshal(Master(l)); err != nil {
		t.Fatal(err)
	}
	audio := map[string]string{}
	for _, r := range m.Renditions {
		audio[r.GroupID] = *r.URI
	}
	var got []string
	for _, v := range m.Variants {
		got = append(got, fmt.Sprintln(v.URI, audio[v.Audio], v.Codecs))
	}
	var want []string
	for _, base := range []string{"", "https://east.example.com/live/news/"} {
		for _, name := range []string{"720p", "360p"} {
			const rest = "/media.m3u8?start=a&end=b"
			want = append(want, fmt.Sprintln(base+name+rest, base+"audio"+rest, "[avc1.42c01f mp4a.40.2]"))
		}
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestRadioChannelHasAudioVariants(t *testing.T) {
	ch := news()
	ch.Tracks = ch.Tracks[2:]
	var m playlist.Multivariant
	if err := m.Unmarshal(Master(history{ch, []int{0}}.whole(Live))); err != nil {
		t.Fatal(err)
	}
	if len(m.Variants) != 1 || m.Variants[0].URI != "audio/media.m3u8" || len(m.Renditions) != 0 {
		t.Errorf("got %+v", m)
	}
}

func TestATrackThatHasHadMediaKeepsItsMapThroughAWindowOfGaps(t *testing.T) {
	h := history{news(), []int{0, 7, 7, 7}}
	if text := string(Media(h.listing(Live, 1, 4, true), 0, false)); !strings.Contains(text, `#EXT-X-MAP:URI="init.mp4"`) {
		t.Errorf("no map in\n%s", text)
	}
}
