package manifest

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// delaySlots is how far behind live a DASH player should stay: a segment's own length, the three
// that publishing may trail by, and one update period.
const delaySlots = 5

// suggestedDelay gives an MPD of parts one more. When another site's part takes over, it comes late and may
// start a Period, and with five dash.js then ran dry.
func suggestedDelay(ch *config.Channel) time.Duration {
	if ch.HasParts() {
		return ch.Segment.Times(delaySlots + 1)
	}
	return ch.Segment.Times(delaySlots)
}

// ClockQuery, with a channel's name after it, asks /time for that channel's own time.
const ClockQuery = "channel="

// MPD renders the DASH manifest. Like HLS it lists every slot of every track, and marks the gaps.
// It returns nil if the output has nothing to play in any Period.
func MPD(l Listing) []byte {
	ch, corrected := l.Channel, l.corrected()
	if !corrected {
		l.Delay = 0
	}
	all, split := l.shownPeriods()
	formats := l.formats()
	if !slices.ContainsFunc(all, l.offers) {
		return nil
	}
	l.blackOut()

	// A live MPD keeps to the epoch's timeline. The others start at zero, so that an Event can
	// become a Recording under its viewers.
	var zero timeline.Slot
	if l.Form != Live {
		zero = l.from()
	}
	if l.Form == Event && l.Ended {
		l.Form = Recording
	}

	t := newText(1024 + 512*int64(len(l.Backups)+len(all)*len(ch.Tracks)) + 24*min(l.to()-l.from(), 1<<16))
	length := ch.Segment.Times(l.to() - zero)
	if l.Form == Recording { // a live MPD keeps the length that it has stated, and Shaka ends only if every track reaches that
		length = formats.pastLastFrame(zero)
	}
	t.mpdHeader(&l, zero, length)
	t.backups(&l)
	t.locations(&l)
	t.requestParam(&l)
	if ch.HasParts() {
		t.serviceDescription(ch)
	}
	for i, p := range all {
		if len(l.Remaining(p.listedFrom, p.listedTo)) == 0 || !l.offers(p) {
			continue
		}
		start, end := p.times(ch, zero)
		if t.raw(`<Period id="`).number(p.start); p.cuts != nil && p.cuts.number > 0 {
			t.raw("-").number(int64(p.cuts.number))
		}
		t.raw(`" start="`).period(start)
		// The last Period stays open: it may grow, and dash.js ends for good at the end of a sole Period. On the epoch's timeline
		// only the presentation's length ever closes it. If all Periods state theirs, dash.js takes the sum for the end, and none for the last.
		if i < len(all)-1 {
			t.raw(`" duration="`).period(end - start)
		} else if l.finished() && (l.Form != Live || !corrected) {
			t.raw(`" duration="`).period(length - start)
		}
		t.raw("\">\n")
		t.eventStream(ch, p, l.Rows)
		periodWriter{t, formats, p, split}.sets()
		t.raw("</Period>\n")
	}
	t.urlQueryInfo(&l)
	if !l.static() {
		// The clock of the region that was asked is under whatever prefix that has.
		root := strings.Repeat("../", strings.Count(config.OutputPath(l.Output), "/"))
		for _, p := range l.pathways() {
			t.raw(`<UTCTiming schemeIdUri="urn:mpeg:dash:utc:http-xsdate:2014" value="`).region(cmp.Or(p.base, root)).raw("/time")
			if corrected {
				t.raw("?" + ClockQuery).name(ch.Name)
			}
			t.raw("\"/>\n")
		}
	}
	t.contentSteering(&l)
	return t.raw("</MPD>\n").b
}

// shownPeriods returns the listing's Periods, each with its row as the output shows it, and what has cut them if it splits.
func (l *Listing) shownPeriods() ([]period, *splitter) {
	if l.Split {
		l.Parts = nil // cuts are made from segments' rows alone, and a Period outlasts the window that has its parts
		split := l.splitter()
		return split.periods(), split
	}
	all := periods(l)
	for i := range all {
		all[i].row = l.shown(all[i].row)
	}
	return all, nil
}

// pastLastFrame returns the length of a recording that counts from the slot zero. Its last frames mostly end after
// the last boundary, and then it lasts to the next millisecond after them. If dash.js finds itself beyond the
// stated end while they play, it seeks back, pauses, and never ends.
func (f *formats) pastLastFrame(zero timeline.Slot) time.Duration {
	ch, last := f.Channel, f.Rows[len(f.Rows)-1]
	length := ch.Segment.Times(last.To - zero)
	for i, track := range ch.Tracks {
		if !slices.Contains(kinds[:], track.Kind) || last.Tracks[i].IsAbsent() {
			continue
		}
		end := timeline.NewRatio(1, track.Grid.Timescale).Times(track.Grid.Name(last.To) + f.delay(i, last))
		if end > ch.Segment.Times(last.To) {
			length = max(length, (end-ch.Segment.Times(zero)).Truncate(time.Millisecond)+time.Millisecond)
		}
	}
	return length
}

// Depth returns how long a slot stays on offer in a live MPD that lists so many.
func Depth(ch *config.Channel, slots int64) time.Duration {
	return ch.Segment.Times(max(ch.SegmentStart(slots), ch.Slots(2*delaySlots)))
}

func (t *text) mpdHeader(l *Listing, zero timeline.Slot, length time.Duration) {
	ch := l.Channel
	t.raw(`<?xml version="1.0" encoding="UTF-8"?>` + "\n")
	t.raw(`<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" profiles="urn:mpeg:dash:profile:isoff-live:2011" id="`).name(ch.Name)
	if ch.Protected() {
		t.raw(protectionNamespaces)
	}
	t.raw(`" minBufferTime="`).period(ch.Duration())
	if l.static() {
		t.raw(`" type="static`)
	} else {
		t.raw(`" type="dynamic" availabilityStartTime="`).raw(ch.Start(zero).Add(l.Delay).UTC().Format(time.RFC3339Nano))
		t.raw(`" publishTime="`).date(ch.Start(l.to()).Add(l.Delay))
		t.raw(`" suggestedPresentationDelay="`).period(suggestedDelay(ch))
	}
	if l.Form == Live && !l.static() {
		t.raw(`" timeShiftBufferDepth="`).period(Depth(ch, l.to()-l.from()))
	}
	if l.finished() {
		t.raw(`" mediaPresentationDuration="`).period(length)
	}
	if l.updated() {
		t.raw(`" minimumUpdatePeriod="`).period(ch.Duration())
	}
	t.raw("\">\n")
}

// serviceDescription has a player hold its delay by changing speed, as DASH-IF's rules for low latency ask.
func (t *text) serviceDescription(ch *config.Channel) {
	t.raw(`<ServiceDescription id="0"><Latency target="`).number(suggestedDelay(ch).Milliseconds())
	t.raw(`"/><PlaybackRate min="0.9" max="1.1"/></ServiceDescription>` + "\n")
}

// backups lists the region that the viewer asked and then all regions, for segments; or else the CDNs.
func (t *text) backups(l *Listing) {
	for _, cdn := range l.CDNs {
		t.raw(`<BaseURL serviceLocation="`).name(cdn.Name).raw(`">`).folder(cdn.URL, l).raw("</BaseURL>\n")
	}
	if len(l.Backups) == 0 || len(l.CDNs) > 0 {
		return
	}
	t.raw("<BaseURL serviceLocation=\"nearest\">./</BaseURL>\n")
	for i, base := range l.Backups {
		t.raw(`<BaseURL serviceLocation="backup-`).number(int64(i+1)).raw(`">`).folder(base, l).raw("</BaseURL>\n")
	}
}

// FinalPrefix makes the name of a live MPD that of its final form.
//
// Players take only an MPD's change to static for the end, and those who are watching need their timeline and Periods kept.
// But a player that starts on such an MPD looks for the start of a Period that may be days old. So the MPD of an ended
// channel stays dynamic, and sends its players to this name for their last update.
const FinalPrefix = "final-"

func (l *Listing) static() bool { return l.Form == Recording || l.Ended && l.Final }

// updated reports whether players are to ask for the MPD again.
func (l *Listing) updated() bool { return !l.static() && (!l.Ended || l.corrected()) }

// locations is backups for updates.
func (t *text) locations(l *Listing) {
	if !l.updated() || len(l.Backups)+len(l.CDNs)+len(l.Carried) == 0 && !l.Ended {
		return
	}
	name := "manifest.mpd"
	if l.Channel.HasParts() {
		name = PartsMPD
	}
	if l.Ended {
		name = FinalPrefix + name
	}
	query := l.Query
	if len(l.Carried) > 0 {
		query = "" // players add it, and dash.js would add it once more at each update
	}
	for _, cdn := range l.CDNs {
		t.raw(`<Location serviceLocation="`).name(cdn.Name).raw(`">`).folder(cdn.URL, l).raw(name).query(query, "&amp;").raw("</Location>\n")
	}
	if len(l.CDNs) > 0 {
		return
	}
	// dash.js reads only the first Location, and older ExoPlayers only the last.
	for _, base := range slices.Compact(slices.Concat([]string{""}, l.Backups, []string{""})) {
		t.raw("<Location>").folder(base, l).raw(name).query(query, "&amp;").raw("</Location>\n")
	}
}

func (w periodWriter) segmentTimeline(track int, delay int64) {
	w.raw("<SegmentTimeline>")
	for from, to := range w.Remaining(w.listedFrom, w.listedTo).Ranges() {
		if w.cuts != nil {
			w.cutTimeline(track, from, to, delay)
		} else {
			w.segmentRuns(&w.Channel.Tracks[track].Grid, from, to, delay)
		}
	}
	w.raw("</SegmentTimeline>\n")
}

// segmentRuns writes the slots [from, to) as runs of equal length, at the times when they are presented.
func (t *text) segmentRuns(g *timeline.Grid, from, to timeline.Slot, delay int64) {
	for n := from; n < to; {
		frames, run := g.Frames(n), int64(1)
		for n+run < to && g.Frames(n+run) == frames {
			run++
		}
		t.raw("<S")
		if n == from {
			t.raw(` t="`).number(g.Name(n) + delay).raw(`"`)
		}
		t.raw(` d="`).number(frames * g.FrameTicks)
		if run > 1 {
			t.raw(`" r="`).number(run - 1)
		}
		t.raw(`"/>`)
		n += run
	}
}
