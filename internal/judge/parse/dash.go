package parse

import (
	"encoding/xml"
	"errors"
	"fmt"
	"strings"
	"time"

	"lockstep/internal/judge"
)

// mostSlots bounds the slots that one live MPD may span.
const mostSlots = 1 << 16

type mpd struct {
	XMLName   xml.Name  `xml:"MPD"`
	Available time.Time `xml:"availabilityStartTime,attr"`
	Published time.Time `xml:"publishTime,attr"`
	Periods   []struct {
		Start           string           `xml:"start,attr"`
		Representations []representation `xml:"AdaptationSet>Representation"`
	} `xml:"Period"`
}

type representation struct {
	ID       string `xml:"id,attr"`
	Template struct {
		Timescale int64  `xml:"timescale,attr"`
		Offset    int64  `xml:"presentationTimeOffset,attr"`
		Media     string `xml:"media,attr"`
		Runs      []struct {
			Time     *int64 `xml:"t,attr"`
			Duration uint32 `xml:"d,attr"`
			Repeat   uint16 `xml:"r,attr"`
		} `xml:"SegmentTimeline>S"`
	} `xml:"SegmentTemplate"`
}

// DASH returns a live MPD's publish time and each track's entries. A slot that a track skips between
// two that it has becomes a gap. slotAt gives the slot of a track's decode time, if there is such a track.
func DASH(text []byte, slotAt func(track string, tick int64) (int64, bool)) (judge.Time, map[string][]judge.Entry, error) {
	var doc mpd
	if err := xml.Unmarshal(text, &doc); err != nil {
		return 0, nil, err
	}
	if doc.Available.IsZero() || doc.Published.IsZero() {
		return 0, nil, errors.New("a live MPD needs availabilityStartTime and publishTime")
	}
	tracks := map[string][]judge.Entry{}
	for _, period := range doc.Periods {
		start, err := time.ParseDuration(strings.ToLower(strings.TrimPrefix(period.Start, "PT")))
		if err != nil {
			return 0, nil, fmt.Errorf("start of a Period: %w", err)
		}
		for _, r := range period.Representations {
			if tracks[r.ID], err = r.extend(tracks[r.ID], doc.Available.Add(start).UnixNano(), slotAt); err != nil {
				return 0, nil, fmt.Errorf("representation %.40q: %w", r.ID, err)
			}
		}
	}
	return doc.Published.UnixNano(), tracks, nil
}

// extend appends the segments of a Period that starts at the given time.
func (r *representation) extend(entries []judge.Entry, start judge.Time, slotAt func(string, int64) (int64, bool)) ([]judge.Entry, error) {
	scale := r.Template.Timescale
	if scale <= 0 {
		return nil, errors.New("no timescale")
	}
	nanos := func(ticks int64) int64 { return ticks/scale*1e9 + ticks%scale*1e9/scale }
	var tick int64
	for _, run := range r.Template.Runs {
		if run.Time != nil {
			tick = *run.Time
		}
		length := int64(run.Duration)
		for range int(run.Repeat) + 1 {
			slot, ok := slotAt(r.ID, tick+length/2)
			switch {
			case !ok:
				return nil, errors.New("no such track")
			case len(entries) > 0 && slot <= entries[len(entries)-1].Slot:
				return nil, fmt.Errorf("a second segment in slot %d", slot)
			case len(entries) > 0 && uint64(slot-entries[0].Slot) > mostSlots:
				return nil, fmt.Errorf("more than %d slots", mostSlots)
			}
			for len(entries) > 0 && entries[len(entries)-1].Slot+1 < slot {
				entries = append(entries, judge.Entry{Slot: entries[len(entries)-1].Slot + 1, Gap: true})
			}
			entries = append(entries, judge.Entry{
				Slot: slot, Name: tick, Length: time.Duration(nanos(length)), Date: start + nanos(tick-r.Template.Offset),
				Group: start, Gap: strings.Contains(r.Template.Media, "/slate/"),
			})
			tick += length
		}
	}
	return entries, nil
}
