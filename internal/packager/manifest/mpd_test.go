package manifest

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"maps"
	"reflect"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

type parsedMPD struct {
	Length  string `xml:"mediaPresentationDuration,attr"`
	Periods []struct {
		ID       string `xml:"id,attr"`
		Start    string `xml:"start,attr"`
		Duration string `xml:"duration,attr"`
		Sets     []struct {
			Essential       *struct{}              `xml:"EssentialProperty"`
			Representations []parsedRepresentation `xml:"Representation"`
		} `xml:"AdaptationSet"`
	} `xml:"Period"`
}

type parsedRepresentation struct {
	ID       string `xml:"id,attr"`
	Codecs   string `xml:"codecs,attr"`
	Template struct {
		Timescale int64  `xml:"timescale,attr"`
		Offset    int64  `xml:"presentationTimeOffset,attr"`
		Media     string `xml:"media,attr"`
		Failover  *struct {
			T int64 `xml:"t,attr"`
		} `xml:"FailoverContent>FCS"`
		Runs []struct {
			T *int64 `xml:"t,attr"`
			D int64  `xml:"d,attr"`
			R int64  `xml:"r,attr"`
		} `xml:"SegmentTimeline>S"`
	} `xml:"SegmentTemplate"`
}

// placed is where an MPD puts one segment, and what it says of it.
type placed struct {
	period, periodStart, codecs string
	offset, ticks               int64
	plays                       time.Duration
	gap, offered                bool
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
		for _, set := range p.Sets {
			for _, r := range set.Representations {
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
						all[url] = placed{
							period: p.ID, periodStart: p.Start, codecs: r.Codecs, offset: r.Template.Offset, ticks: s.D,
							plays: length(t, p.Start) + time.Duration((at-r.Template.Offset)*1e9/r.Template.Timescale),
							gap:   r.Template.Failover != nil && r.Template.Failover.T <= at, offered: set.Essential == nil,
						}
						at += s.D
					}
				}
			}
		}
	}
	return all
}

// drawListing draws any range of a history in any form, so gaps fall at its start, middle and end.
func drawListing(t *rapid.T, h history) Listing {
	from := rapid.Int64Range(h.ch.First, h.end()-1).Draw(t, "from")
	form := rapid.SampledFrom([]Form{Live, Event, Recording}).Draw(t, "form")
	return h.listing(form, from, rapid.Int64Range(from+1, h.end()).Draw(t, "to"), rapid.Bool().Draw(t, "merge"))
}

func TestHLSAndDASHListTheSameSegmentsAndGaps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := drawListing(t, drawHistory(t))
		hls, dash := map[string]bool{}, map[string]bool{}
		for i, track := range l.Channel.Tracks {
			folder := ""
			for line := range strings.Lines(string(Media(l, i, false))) {
				if line == "#EXT-X-GAP\n" {
					folder = GapFolder
				} else if line[0] != '#' {
					hls[track.Name+"/"+folder+strings.TrimSpace(line)] = folder != "" || strings.HasPrefix(line, SlateFolder)
					folder = ""
				}
			}
		}
		for url, s := range segments(t, MPD(l)) {
			dash[url] = s.gap
		}
		if !maps.Equal(hls, dash) || int64(len(hls)) != (l.to()-l.from())*int64(len(l.Channel.Tracks)) {
			t.Fatalf("HLS lists %v\nDASH lists %v", hls, dash)
		}
	})
}

func TestMPDListsWhatWasDecidedAtItsTrueTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := drawHistory(t)
		l := drawListing(t, h)
		var zero time.Duration
		if l.Form != Live {
			zero = h.ch.Segment.Times(l.from())
		}
		text := MPD(l)
		listed := segments(t, text)
		for n := l.from(); n < l.to(); n++ {
			for i, track := range h.ch.Tracks {
				g, folder, offered := track.Grid, "", true
				if h.lost(n, i) && h.ch.Slate {
					folder = SlateFolder
				} else if h.lost(n, i) {
					// A player is offered a gap only if it has no other choice.
					folder, offered = GapFolder, track.Kind == config.Audio || h.lost(n, 0) && h.lost(n, 1)
				}
				url := fmt.Sprintf("%s/%s%d.m4s", track.Name, folder, g.Name(n))
				got := listed[url]
				if got.ticks != g.Frames(n)*g.FrameTicks || got.gap != h.lost(n, i) || got.offered != offered ||
					(zero+got.plays-g.FrameTime(g.FirstFrame(n))).Abs() > 2*time.Second/time.Duration(g.Timescale) {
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

func TestAGapDoesNotChangeWhenItsTrackGetsAnInitSegment(t *testing.T) {
	for _, slate := range []bool{false, true} {
		l := history{news(), []int{4, 4}}.whole(Live)
		l.Channel.External, l.Channel.Slate = true, slate
		with := MPD(l)
		if l.Inits[outcome.InitName{Track: 2}] = nil; !bytes.Equal(MPD(l), with) {
			t.Errorf("without the init segment:\n%s\nwith it:\n%s", MPD(l), with)
		}
	}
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

func TestAPauseStartsPeriodsInTheLiveFormAlone(t *testing.T) {
	h := history{news(), []int{0, 0, paused, paused, 0, 0}}
	for form, want := range map[Form]string{Live: "0 2 3 ", Event: "0 ", Recording: "0 "} {
		ids := ""
		for _, p := range parseMPD(t, MPD(h.whole(form))).Periods {
			ids += p.ID + " "
		}
		if ids != want {
			t.Errorf("form %d has Periods %q, not %q", form, ids, want)
		}
	}
}

func TestARecordingsPeriodsFillItsWholeRange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := drawHistory(t)
		m := parseMPD(t, MPD(h.whole(Recording)))
		var at time.Duration
		for _, p := range m.Periods {
			if length(t, p.Start) != at {
				t.Fatalf("Period %s starts at %s, not %v", p.ID, p.Start, at)
			}
			at += length(t, p.Duration)
		}
		want := h.ch.Segment.Times(int64(len(h.gaps)))
		for _, track := range h.ch.Tracks {
			if end := track.Grid.FrameTime(track.Grid.FirstFrame(h.end())); end > h.ch.Segment.Times(h.end()) {
				want = max(want, (end - h.ch.Segment.Times(h.ch.First) + time.Millisecond).Truncate(time.Millisecond))
			}
		}
		if length(t, m.Length) != want || at != want {
			t.Fatalf("the Periods last %v of %s, and the range with its last frames %v", at, m.Length, want)
		}
	})
}
