package watch

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"path"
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
	Duration  string    `xml:"mediaPresentationDuration,attr"`
	Periods   []period  `xml:"Period"`
}

type period struct {
	ID       int64         `xml:"id,attr"`
	Start    string        `xml:"start,attr"`
	Duration string        `xml:"duration,attr"`
	Streams  []eventStream `xml:"EventStream"`
	Sets     []struct {
		Essential       *struct{}        `xml:"EssentialProperty"` // players skip such a set
		Representations []representation `xml:"Representation"`
	} `xml:"AdaptationSet"`
}

type representation struct {
	ID       string `xml:"id,attr"`
	Template struct {
		Timescale int64  `xml:"timescale,attr"`
		Offset    int64  `xml:"presentationTimeOffset,attr"`
		Init      string `xml:"initialization,attr"`
		Media     string `xml:"media,attr"`
		Failover  *struct {
			Valid string `xml:"valid,attr"`
			Runs  []run  `xml:"FCS"`
		} `xml:"FailoverContent"`
		Runs []run `xml:"SegmentTimeline>S"`
	} `xml:"SegmentTemplate"`
}

type run struct {
	T *int64 `xml:"t,attr"`
	D int64  `xml:"d,attr"`
	R int64  `xml:"r,attr"`
}

func isoDuration(text string) (time.Duration, error) {
	return time.ParseDuration(strings.ToLower(strings.TrimPrefix(text, "PT")))
}

// isoSlots reads a duration that must be a whole number of slots.
func isoSlots(text string, ch *layout.Channel) (int64, error) {
	d, err := isoDuration(text)
	slots := (d + ch.Segment()/2) / ch.Segment()
	if err != nil || (d-slots*ch.Segment()).Abs() > time.Millisecond {
		return 0, fmt.Errorf("%q is not a whole number of slots", text)
	}
	return int64(slots), nil
}

// recordedSlots reads a static MPD's length. It and its last Period end on a boundary, or within a millisecond after
// the last frame if that ends later.
func (doc mpd) recordedSlots(ch *layout.Channel) (int64, error) {
	length, err := isoDuration(doc.Duration)
	if err != nil || len(doc.Periods) == 0 {
		return 0, fmt.Errorf("it lasts %q, in %d Periods", doc.Duration, len(doc.Periods))
	}
	last := doc.Periods[len(doc.Periods)-1]
	start, startErr := isoDuration(last.Start)
	lasts, err := isoDuration(last.Duration)
	if startErr != nil || err != nil || start+lasts != length {
		return 0, fmt.Errorf("it lasts %q, and its last Period %q from %q", doc.Duration, last.Duration, last.Start)
	}
	slots := (length + time.Millisecond) / ch.Segment()
	end := max(slots*ch.Segment(), start+last.mediaLength())
	if over := length - end; over < -time.Microsecond || over > time.Millisecond+time.Microsecond {
		return 0, fmt.Errorf("it lasts %q, and its slots and frames %v", doc.Duration, end)
	}
	return int64(slots), nil
}

// mediaLength returns how long after a Period's start its longest timeline ends.
func (p period) mediaLength() (longest time.Duration) {
	for _, set := range p.Sets {
		for _, r := range set.Representations {
			var at int64
			for _, run := range r.Template.Runs {
				if run.T != nil {
					at = *run.T
				}
				at += run.D * (run.R + 1)
			}
			longest = max(longest, time.Duration(float64(at-r.Template.Offset)/float64(r.Template.Timescale)*1e9))
		}
	}
	return longest
}

// claim is the range that an MPD says that it spans, and the time from which its Periods count.
func (doc mpd) claim(ch *layout.Channel, asked record.Manifest) (l listing, origin time.Time, err error) {
	l = listing{first: max(asked.From, ch.First), last: ch.SlotAt(doc.Published.Add(ch.Segment()/2)) - 1, kind: "EVENT"}
	origin = doc.Available
	var slots int64
	if doc.Type == "static" {
		slots, err = doc.recordedSlots(ch)
		l.last, l.kind, origin = l.first+slots-1, "VOD", ch.Start(l.first)
	} else if doc.Depth != "" {
		slots, err = isoSlots(doc.Depth, ch)
		l.first, l.kind = max(l.last+1-slots, ch.First), ""
	}
	if err == nil && l.last-l.first >= mostSlots {
		err = fmt.Errorf("slots %d to %d are too many", l.first, l.last)
	}
	return l, origin, err
}

// parseDASH reads an MPD as an entry for each track and slot of its range. One that it leaves out is Absent.
func parseDASH(body []byte, ch *layout.Channel, asked record.Manifest) (listing, error) {
	var doc mpd
	if err := xml.Unmarshal(body, &doc); err != nil {
		return listing{}, err
	}
	l, origin, err := doc.claim(ch, asked)
	if err != nil {
		return listing{}, err
	}
	listed := map[[2]int64]bool{}
	for i, p := range doc.Periods {
		end := l.last + 1
		if i+1 < len(doc.Periods) {
			end = doc.Periods[i+1].ID
		}
		if err := p.checkTimes(ch, origin, end, i+1 == len(doc.Periods), l.kind == "VOD"); err != nil {
			return listing{}, fmt.Errorf("period %d: %w", p.ID, err)
		}
		breaks, err := p.breaks(ch)
		if err != nil {
			return listing{}, fmt.Errorf("period %d: %w", p.ID, err)
		}
		l.breaks = append(l.breaks, breaks...)
		entries, err := p.entries(ch)
		if err != nil {
			return listing{}, fmt.Errorf("period %d: %w", p.ID, err)
		}
		for _, e := range entries {
			key := [2]int64{int64(e.Track), e.Slot}
			if listed[key] || e.Slot < max(p.ID, l.first) || e.Slot >= min(end, l.last+1) {
				return listing{}, fmt.Errorf("%s has slot %d twice, or outside its Period or the range", ch.Tracks[e.Track].Name, e.Slot)
			}
			listed[key] = true
			if l.kind != "" {
				e.Period = record.Period{}
			}
			l.entries = append(l.entries, e)
		}
	}
	if l.kind == "" && len(l.entries) > 0 { // a live window may start short of its depth; the verdict says whether rightly
		l.first = slices.MinFunc(l.entries, func(a, b record.Entry) int { return cmp.Compare(a.Slot, b.Slot) }).Slot
	}
	for track := range ch.Tracks {
		for slot := l.first; slot <= l.last; slot++ {
			if !listed[[2]int64{int64(track), slot}] {
				l.entries = append(l.entries, record.Entry{Track: int32(track), Slot: slot, DASH: true, Absent: true})
			}
		}
	}
	return l, nil
}

// checkTimes demands that a Period starts with the slot that names it, and lasts until the slot end.
// The last may be open, and a recording's last is held to its frames by recordedSlots.
func (p period) checkTimes(ch *layout.Channel, origin time.Time, end int64, last, recording bool) error {
	start, err := isoSlots(p.Start, ch)
	if err != nil {
		return err
	}
	if shift := origin.Add(ch.Start(start).Sub(ch.Epoch)).Sub(ch.Start(p.ID)); shift.Abs() > time.Millisecond {
		return fmt.Errorf("it is presented %v off its time", shift)
	}
	if last && (recording || p.Duration == "") {
		return nil
	}
	if slots, err := isoSlots(p.Duration, ch); err != nil || p.ID+slots != end {
		return fmt.Errorf("its duration %q does not end at slot %d", p.Duration, end)
	}
	return nil
}

// entries gives media that players are told to skip as Absent.
func (p period) entries(ch *layout.Channel) (all []record.Entry, err error) {
	start, err := isoDuration(p.Start)
	if err != nil {
		return nil, err
	}
	for _, set := range p.Sets {
		for _, r := range set.Representations {
			entries, err := r.entries(ch, ch.Start(p.ID))
			if err != nil {
				return nil, fmt.Errorf("%s: %w", r.ID, err)
			}
			for _, e := range entries {
				e.Period = record.Period{ID: p.ID, Start: start, Offset: r.Template.Offset}
				if set.Essential != nil && !e.Gap {
					e = record.Entry{Track: e.Track, Slot: e.Slot, DASH: true, Absent: true}
				}
				all = append(all, e)
			}
		}
	}
	return all, nil
}

// checkSigns demands that a template's URLs and its FailoverContent agree, and that the latter covers every entry.
func (r representation) checkSigns() error {
	t, folder := r.Template, "$RepresentationID$/"
	if f := t.Failover; f != nil {
		folder += "gap/"
		if f.Valid != "false" || len(f.Runs) != 1 || f.Runs[0].D != 0 || f.Runs[0].T == nil || *f.Runs[0].T != *t.Runs[0].T {
			return errors.New("its FailoverContent does not mark every entry as a gap")
		}
	}
	if !strings.HasPrefix(t.Init, folder+"init") || !strings.HasSuffix(t.Init, ".mp4") || t.Media != folder+"$Time$.m4s" {
		return fmt.Errorf("its URLs %q and %q are not under %s", t.Init, t.Media, folder)
	}
	return nil
}

func (r representation) entries(ch *layout.Channel, periodStart time.Time) ([]record.Entry, error) {
	index := slices.IndexFunc(ch.Tracks, func(t *layout.Track) bool { return t.Name == r.ID })
	if index < 0 || r.Template.Timescale != ch.Tracks[index].Timescale {
		return nil, fmt.Errorf("no such track with timescale %d", r.Template.Timescale)
	}
	scale, offset := r.Template.Timescale, r.Template.Offset
	origin := ch.Epoch.Add(time.Duration(offset/scale*1e9 + offset%scale*1e9/scale))
	if shift := periodStart.Sub(origin); shift.Abs() > time.Millisecond {
		return nil, fmt.Errorf("it is presented %v off its time", shift)
	}
	if len(r.Template.Runs) == 0 || r.Template.Runs[0].T == nil {
		return nil, errors.New("its timeline has no start")
	}
	var entries []record.Entry
	var at int64
	var init string
	if r.Template.Failover == nil {
		init = path.Base(r.Template.Init)
	}
	for _, run := range r.Template.Runs {
		if run.T != nil {
			at = *run.T
		}
		if run.R < 0 || run.R > mostSlots-int64(len(entries)) {
			return nil, fmt.Errorf("it repeats a segment %d times", run.R)
		}
		for range run.R + 1 {
			entries = append(entries, record.Entry{
				Track: int32(index), Slot: ch.Tracks[index].SlotAround(at, run.D), DASH: true, Gap: r.Template.Failover != nil, Init: init, Name: at, Length: run.D,
			})
			at += run.D
		}
	}
	return entries, r.checkSigns()
}
