package manifest

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

// period is a DASH Period: slots in which each track either has every segment, under one init segment,
// or has none, since a Representation has one template for all its URLs.
type period struct {
	start                timeline.Slot // its id and start; below listedFrom once its first slots have left the window
	listedFrom, listedTo timeline.Slot
	row                  outcome.Row // its first listed, which stands for all
	cuts                 *cutPeriod  // nil unless the output splits
}

// periods cuts a listing wherever its rows change, and leaves no slot out. A Period's start must never change,
// and PeriodStart is all that is known of the slots that have left a live window: so there, each slot with a gap
// stands alone. A slot that was made during a pause starts a live Period too, since those before it may be undecided.
func periods(l *Listing) []period {
	if l.PeriodEvery > 0 && l.Form == Live {
		return l.ownPeriods()
	}
	var all []period
	live := l.Form == Live
	for i, row := range l.Rows {
		if live && row.HasGap() {
			for n := row.From; n < row.To; n++ {
				all = append(all, period{n, n, n + 1, row, nil})
			}
			continue
		}
		if last := len(all) - 1; last >= 0 && (!live || !row.Paused()) && l.sharePeriod(all[last].row, row) && row.From != settled(l.Channel, all[last]) {
			all[last].listedTo = row.To
			continue
		}
		p := period{row.From, row.From, row.To, row, nil}
		if i == 0 && live {
			p.start = l.PeriodStart
			if end := settled(l.Channel, p); end <= row.From {
				p.start = end
			}
		}
		all = append(all, p)
	}
	return all
}

// PeriodSlots is how often a Period starts, at least, in an output's own window. So the Period of its first slot can be told from
// so many rows before it. The archives, which may have to give those, have not always recorded pauses.
func PeriodSlots(ch *config.Channel) timeline.Slot { return ch.Segment.Into(5 * time.Minute) }

// ownPeriods cuts an output's own window as an Event is cut, and also at each multiple of PeriodEvery.
func (l *Listing) ownPeriods() (all []period) {
	event, every := *l, l.PeriodEvery
	event.Form = Event
	for _, p := range periods(&event) {
		for from := p.listedFrom; from < p.listedTo; from = all[len(all)-1].listedTo {
			all = append(all, period{from, from, min(from-from%every+every, p.listedTo), p.row, nil})
		}
	}
	all[0].start = l.PeriodStart
	return all
}

// PeriodOf returns where the Period of a listed slot starts in an output's own window, given rows that begin with a Period.
func (l Listing) PeriodOf(n timeline.Slot) timeline.Slot {
	l.PeriodStart = l.from()
	all := l.ownPeriods()
	return all[slices.IndexFunc(all, func(p period) bool { return n < p.listedTo })].start
}

// settled returns the slot from which a Period's presentation record is surely in force. Keys and blackouts go by a segment's
// first part, so a Period that starts inside a segment ends with it.
func settled(ch *config.Channel, p period) timeline.Slot {
	if p.row.Record().IsZero() {
		return p.start
	}
	return ch.Slots(ch.SegmentFrom(p.start))
}

// SameSetup reports whether two rows have the same init segments, and records that one live Period of an output can span.
func SameSetup(a, b outcome.Row, inits outcome.Inits, output string) bool {
	return a.Setup() == b.Setup() && (&Listing{Inits: inits, Output: output}).presentAlike(a, b)
}

// presentAlike reports whether two rows' presentation records allow one Period. A record also changes when stores note a format,
// and for another output's blackout, and no viewer needs a Period for those.
func (l *Listing) presentAlike(a, b outcome.Row) bool {
	x, y := a.RecordName(), b.RecordName()
	if x.Digest == y.Digest {
		return true
	}
	first, second := DecodedRecord(x.Digest, l.Inits[x]), DecodedRecord(y.Digest, l.Inits[y])
	if !first.Corrected() && !second.Corrected() {
		return l.Form != Live && first.Keys.Equal(second.Keys) && slices.EqualFunc(first.Blackouts, second.Blackouts, config.Blackout.Equal)
	}
	if l.Output != AsRecorded && first.BlackedOut(l.Output) != second.BlackedOut(l.Output) {
		return false
	}
	return l.setupOf(*first, a) == l.setupOf(*second, b)
}

// cutsByOwnTracks reports whether the tracks that the filter leaves out start no Period. A live window's first Period comes
// from a bookmark, which all outputs share.
func (l *Listing) cutsByOwnTracks() bool { return l.Form != Live && l.Filter.String() != "" }

// setupOf returns that of a row's record.
func (l *Listing) setupOf(record presentation.Record, row outcome.Row) uint64 {
	if l.cutsByOwnTracks() {
		record.Bitrates = make([]int64, len(row.Tracks))
		for i, choice := range row.Tracks {
			if !choice.IsAbsent() {
				record.Bitrates[i] = decidedBitrate(l.Channel, l.Inits, i, row)
			}
		}
	}
	return record.Setup(row.Record())
}

func (l *Listing) sharePeriod(a, b outcome.Row) bool {
	if l.cutsByOwnTracks() && l.record(a).Corrected() && slices.Equal(l.captionsIn(a.From, true), l.captionsIn(b.From, true)) {
		a, b = l.filtered(a), l.filtered(b)
	}
	sameSlate := !a.HasGap() || l.Channel.SlateIn(a) == l.Channel.SlateIn(b)
	// The slate of a segment that lost only a later part is like its first part.
	slateNamesInit := a.HasGap() && l.Channel.SlateIn(a) && Corrected([]outcome.Row{b}, l.Inits)
	return sameSlate && l.presentAlike(a, b) && slices.EqualFunc(a.Tracks, b.Tracks, func(x, y outcome.Choice) bool {
		if x.Marks.Has(outcome.Text) && y.Marks.Has(outcome.Text) {
			return true
		}
		sameStandIn := !(x.Marks ^ y.Marks).Has(outcome.SlateFormat) && x.Names.GapInit() == y.Names.GapInit()
		return x.IsGap() == y.IsGap() && x.IsAbsent() == y.IsAbsent() && (x.IsGap() && !slateNamesInit || x.Init == y.Init) && sameStandIn
	})
}
