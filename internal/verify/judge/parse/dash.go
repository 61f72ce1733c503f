package parse

import (
	"encoding/xml"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"lockstep/internal/verify/judge"
)

// mostSlots bounds the slots that one live MPD may span.
const mostSlots = 1 << 16

// These templates give the URLs which HLS lists.
const (
	trackFolder = "$RepresentationID$/"
	segmentFile = "$Time$.m4s"
)

// ErrEnded is for an MPD that is no longer live.
var ErrEnded = errors.New("the MPD says that the channel has ended")

type mpd struct {
	XMLName   xml.Name  `xml:"MPD"`
	Type      string    `xml:"type,attr"`
	Available time.Time `xml:"availabilityStartTime,attr"`
	Published time.Time `xml:"publishTime,attr"`
	Periods   []struct {
		Start string `xml:"start,attr"`
		Sets  []struct {
			Content         string           `xml:"contentType,attr"`
			Essential       []struct{}       `xml:"EssentialProperty"`
			Representations []representation `xml:"Representation"`
		} `xml:"AdaptationSet"`
	} `xml:"Period"`
}

type representation struct {
	ID       string `xml:"id,attr"`
	Template struct {
		Timescale int64      `xml:"timescale,attr"`
		Offset    int64      `xml:"presentationTimeOffset,attr"`
		Media     string     `xml:"media,attr"`
		Init      string     `xml:"initialization,attr"`
		Failovers []failover `xml:"FailoverContent>FCS"`
		Runs      []struct {
			Time     *int64 `xml:"t,attr"`
			Duration uint32 `xml:"d,attr"`
			Repeat   uint16 `xml:"r,attr"`
		} `xml:"SegmentTimeline>S"`
	} `xml:"SegmentTemplate"`
}

// failover marks a stretch of a timeline as a gap. With no duration it lasts to the Period's end.
type failover struct {
	Time     int64  `xml:"t,attr"`
	Duration *int64 `xml:"d,attr"`
}

// DASH returns a live MPD's publish time and each track's entries. A slot that a track skips between
// two that it has gets an entry of no length. slotAt gives the slot of a track's decode time, if there is such a track.
func DASH(text []byte, slotAt func(track string, tick int64) (int64, bool)) (judge.Time, map[string][]judge.Entry, error) {
	return DASHIn("", 0, text, slotAt)
}

// DASHIn is DASH for an MPD whose media is in that folder of each track, and whose clock is behind by a delay. It returns undelayed times.
func DASHIn(folder string, delay time.Duration, text []byte, slotAt func(track string, tick int64) (int64, bool)) (judge.Time, map[string][]judge.Entry, error) {
	var doc mpd
	if err := xml.Unmarshal(text, &doc); err != nil {
		return 0, nil, err
	}
	if doc.Type == "static" {
		return 0, nil, ErrEnded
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
		for _, set := range period.Sets {
			if set.Content == "text" || set.Content == "image" {
				continue
			}
			for _, r := range set.Representations {
				if len(set.Essential) > 0 && len(r.Template.Failovers) == 0 {
					continue // players skip such a set, so media in it is not on offer
				}
				if tracks[r.ID], err = r.extend(tracks[r.ID], trackFolder+folder, doc.Available.Add(start-delay).UnixNano(), slotAt); err != nil {
					return 0, nil, fmt.Errorf("representation %.40q: %w", r.ID, err)
				}
			}
		}
	}
	return doc.Published.Add(-delay).UnixNano(), tracks, nil
}

var cutTemplate = regexp.MustCompile(`^` + CutFolder + `(\d+/)?\$Time\$\.m4s$`)

// goesOn reports whether a piece starts where the pieces before it in its slot end.
func goesOn(before judge.Entry, tick, scale int64) bool {
	return tick == before.Name+(int64(before.Length)*scale+5e8)/1e9
}

// extend appends the segments of a Period that starts at the given time.
func (r *representation) extend(entries []judge.Entry, folder string, start judge.Time, slotAt func(string, int64) (int64, bool)) ([]judge.Entry, error) {
	scale := r.Template.Timescale
	if scale <= 0 {
		return nil, errors.New("no timescale")
	}
	nanos := func(ticks int64) int64 { return ticks/scale*1e9 + ticks%scale*1e9/scale }
	media, _ := strings.CutPrefix(r.Template.Media, folder)
	isCut, inBreak := cutTemplate.MatchString(media), strings.Count(media, "/") > 1
	var tick int64
	for _, run := range r.Template.Runs {
		if run.Time != nil {
			tick = *run.Time
		}
		length := int64(run.Duration)
		for range int(run.Repeat) + 1 {
			slot, ok := slotAt(r.ID, tick+length/2)
			if isCut { // a piece may be only a slot's last frame, whose middle is in the next
				slot, ok = slotAt(r.ID, tick)
			}
			if last := len(entries) - 1; isCut && last >= 0 && entries[last].Slot == slot && goesOn(entries[last], tick, scale) {
				tick += length
				entries[last].Length = time.Duration(nanos(tick - entries[last].Name))
				continue
			}
			gap := slices.ContainsFunc(r.Template.Failovers, func(f failover) bool {
				return f.Time <= tick && (f.Duration == nil || tick-f.Time < *f.Duration)
			})
			switch {
			case !gap && !isCut && r.Template.Media != folder+segmentFile:
				return nil, fmt.Errorf("no gap is marked, but segments are at %.60q", r.Template.Media)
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
			entry := judge.Entry{
				Slot: slot, Name: tick, Length: time.Duration(nanos(length)), Date: start + nanos(tick-r.Template.Offset),
				Group: start, Gap: gap, InBreak: isCut && inBreak,
			}
			if !gap {
				entry.Init = strings.TrimPrefix(r.Template.Init, folder)
			}
			entries = append(entries, entry)
			tick += length
		}
	}
	return entries, nil
}
