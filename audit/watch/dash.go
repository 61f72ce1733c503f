package watch

import (
	"encoding/xml"
	"fmt"
	"slices"
	"strings"
	"time"

	"lockstep/audit/layout"
	"lockstep/audit/record"
)

const mostSlots = 86400

type mpd struct {
	Type      string    `xml:"type,attr"`
	Available time.Time `xml:"availabilityStartTime,attr"`
	Published time.Time `xml:"publishTime,attr"`
	Depth     string    `xml:"timeShiftBufferDepth,attr"`
	Periods   []struct {
		Start           string           `xml:"start,attr"`
		Representations []representation `xml:"AdaptationSet>Representation"`
	} `xml:"Period"`
}

type representation struct {
	ID       string `xml:"id,attr"`
	Template struct {
		Timescale int64 `xml:"timescale,attr"`
		Offset    int64 `xml:"presentationTimeOffset,attr"`
		Runs      []struct {
			T *int64 `xml:"t,attr"`
			D int64  `xml:"d,attr"`
			R int64  `xml:"r,attr"`
		} `xml:"SegmentTimeline>S"`
	} `xml:"SegmentTemplate"`
}

func isoDuration(text string) (time.Duration, error) {
	return time.ParseDuration(strings.ToLower(strings.TrimPrefix(text, "PT")))
}

// parseDASH reads an MPD as a list of slots. An MPD has no sign for a gap, so its range comes from the request and
// from publishTime, and a slot in that range with no segment counts as a gap.
func parseDASH(body []byte, ch *layout.Channel, asked record.Manifest) (listing, error) {
	var doc mpd
	if err := xml.Unmarshal(body, &doc); err != nil {
		return listing{}, err
	}
	l := listing{first: asked.From, last: ch.SlotAt(doc.Published.Add(ch.Segment()/2)) - 1, kind: "EVENT"}
	if doc.Type == "static" {
		l.last, l.kind = asked.To, "VOD"
	} else if doc.Depth != "" {
		depth, err := isoDuration(doc.Depth)
		if err != nil {
			return listing{}, err
		}
		l.first, l.kind = l.last+1-int64((depth+ch.Segment()/2)/ch.Segment()), ""
	}
	l.first = max(l.first, ch.First)
	if l.last-l.first >= mostSlots {
		return listing{}, fmt.Errorf("slots %d to %d are too many", l.first, l.last)
	}
	listed := map[[2]int64]bool{}
	for _, period := range doc.Periods {
		start, err := isoDuration(period.Start)
		if err != nil {
			return listing{}, err
		}
		for _, r := range period.Representations {
			entries, err := r.entries(ch, doc.Type == "static", doc.Available.Add(start))
			if err != nil {
				return listing{}, err
			}
			for _, e := range entries {
				key := [2]int64{int64(e.Track), e.Slot}
				if listed[key] || e.Slot > l.last {
					return listing{}, fmt.Errorf("%s has slot %d twice, or past the end", r.ID, e.Slot)
				}
				listed[key] = true
			}
			l.entries = append(l.entries, entries...)
		}
	}
	for track := range ch.Tracks {
		for slot := l.first; slot <= l.last; slot++ {
			if !listed[[2]int64{int64(track), slot}] {
				l.entries = append(l.entries, record.Entry{Track: int32(track), Slot: slot, DASH: true, Gap: true})
			}
		}
	}
	return l, nil
}

func (r representation) entries(ch *layout.Channel, static bool, periodStart time.Time) ([]record.Entry, error) {
	index := slices.IndexFunc(ch.Tracks, func(t *layout.Track) bool { return t.Name == r.ID })
	if index < 0 || r.Template.Timescale != ch.Tracks[index].Timescale {
		return nil, fmt.Errorf("no track %q with timescale %d", r.ID, r.Template.Timescale)
	}
	scale, offset := r.Template.Timescale, r.Template.Offset
	origin := ch.Epoch.Add(time.Duration(offset/scale*1e9 + offset%scale*1e9/scale))
	if shift := periodStart.Sub(origin); !static && shift.Abs() > time.Millisecond {
		return nil, fmt.Errorf("%s is presented %v off its time", r.ID, shift)
	}
	var entries []record.Entry
	var at int64
	for _, run := range r.Template.Runs {
		if run.T != nil {
			at = *run.T
		}
		if run.R < 0 || run.R > mostSlots-int64(len(entries)) {
			return nil, fmt.Errorf("%s repeats a segment %d times", r.ID, run.R)
		}
		for range run.R + 1 {
			entries = append(entries, record.Entry{Track: int32(index), Slot: ch.Tracks[index].SlotAround(at, run.D), DASH: true, Name: at, Length: run.D})
			at += run.D
		}
	}
	return entries, nil
}
