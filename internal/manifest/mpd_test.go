package manifest

import (
	"encoding/xml"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

type parsedMPD struct {
	Length  string `xml:"mediaPresentationDuration,attr"`
	Periods []struct {
		ID              string `xml:"id,attr"`
		Start           string `xml:"start,attr"`
		Duration        string `xml:"duration,attr"`
		Representations []struct {
			ID       string `xml:"id,attr"`
			Template struct {
				Timescale int64  `xml:"timescale,attr"`
				Offset    int64  `xml:"presentationTimeOffset,attr"`
				Media     string `xml:"media,attr"`
				Runs      []struct {
					T *int64 `xml:"t,attr"`
					D int64  `xml:"d,attr"`
					R int64  `xml:"r,attr"`
				} `xml:"SegmentTimeline>S"`
			} `xml:"SegmentTemplate"`
		} `xml:"AdaptationSet>Representation"`
	} `xml:"Period"`
}

// placed is where an MPD puts one segment.
type placed struct {
	period, periodStart string
	offset, ticks       int64
	plays               time.Duration
}

func parseMPD(t rapid.TB, text []byte) parsedMPD {
	var m parsedMPD
	if err := xml.Unmarshal(text, &m); err != nil {
		t.Fatalf("%v in:\n%s", err, text)
	}
	return m
}

func length(t rapid.TB, xmlDuration string) time.Duration {
	d, err := time.ParseDuration(strings.ToLower(strings.TrimPrefix(xmlDuration, "PT")))
	if err != nil {
		t.Fatal(err)
	}
	return d
}

// segments expands the timelines as a player does, by URL.
func segments(t rapid.TB, text []byte) map[string]placed {
	all := map[string]placed{}
	for _, p := range parseMPD(t, text).Periods {
		for _, r := range p.Representations {
			var at int64
			for i, s := range r.Template.Runs {
				if (s.T != nil) != (i == 0) {
					t.Fatalf("a timeline jumps or has no start in:\n%s", text)
				} else if i == 0 {
					at = *s.T
				}
				for range s.R + 1 {
					url := strings.NewReplacer("$RepresentationID$", r.ID, "$Time$", fmt.Sprint(at)).Replace(r.Template.Media)
					if _, twice := all[url]; twice {
						t.Fatalf("%s is listed twice", url)
					}
					plays := length(t, p.Start) + time.Duration((at-r.Template.Offset)*1e9/r.Template.Timescale)
					all[url] = placed{p.ID, p.Start, r.Template.Offset, s.D, plays}
					at += s.D
				}
			}
		}
	}
	return all
}

func TestMPDListsWhatWasDecidedAtItsTrueTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := drawHistory(t)
		text := MPD(h.whole(rapid.SampledFrom([]Form{Live, Event}).Draw(t, "form")))
		listed := segments(t, text)
		for n := h.ch.First; n < h.end(); n++ {
			unplayable := h.lost(n, 0) && h.lost(n, 1) || h.lost(n, 2)
			for i, track := range h.ch.Tracks {
				g := track.Grid
				url := fmt.Sprintf("%s/%d.m4s", track.Name, g.Name(n))
				if h.lost(n, i) && h.ch.Slate {
					url = fmt.Sprintf("%s/slate/%d.m4s", track.Name, g.Name(n))
				} else if h.lost(n, i) || unplayable && !h.ch.Slate {
					continue
				}
				got := listed[url]
				if got.ticks != g.Frames(n)*g.FrameTicks || (got.plays-g.FrameTime(g.FirstFrame(n))).Abs() > 2*time.Second/time.Duration(g.Timescale) {
					t.Fatalf("%s is missing or misplaced (%+v) in:\n%s", url, got, text)
				}
				delete(listed, url)
			}
		}
		if len(listed) > 0 {
			t.Fatalf("listed but never decided: %v", listed)
		}
	})
}

func TestUpdatesNeverMoveASegmentOrAPeriod(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := drawHistory(t)
		form := rapid.SampledFrom([]Form{Live, Event}).Draw(t, "form")
		seen, durations := map[string]placed{}, map[string]string{}
		for to := h.ch.First + 1; to <= h.end(); to++ {
			from := h.ch.First
			if form == Live {
				from = max(from, to-5)
			}
			text := MPD(h.listing(form, from, to, true))
			for url, now := range segments(t, text) {
				if before, ok := seen[url]; ok && !reflect.DeepEqual(before, now) {
					t.Fatalf("%s moved from %+v to %+v", url, before, now)
				}
				seen[url] = now
			}
			for _, p := range parseMPD(t, text).Periods {
				if before := durations[p.ID]; before != "" && before != p.Duration {
					t.Fatalf("Period %s lasted %s, and now %q", p.ID, before, p.Duration)
				}
				durations[p.ID] = p.Duration
			}
		}
	})
}

func TestRecordingPlaysItsPeriodsBackToBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := parseMPD(t, MPD(drawHistory(t).whole(Recording)))
		var at time.Duration
		for _, p := range m.Periods {
			if length(t, p.Start) != at {
				t.Fatalf("Period %s starts at %s, not %v", p.ID, p.Start, at)
			}
			at += length(t, p.Duration)
		}
		if length(t, m.Length) != at {
			t.Fatalf("the Periods last %v of %s", at, m.Length)
		}
	})
}
