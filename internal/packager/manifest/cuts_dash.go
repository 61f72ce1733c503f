package manifest

import (
	"slices"
	"strconv"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
)

// DASH names segments by their times, so an MPD simply lists every piece.
//
// Inserters take a Period that has an Event for one whole break. So a break stays one Period where the programme would start another.
// Its segments are all made to play under the init segments of its first slot, and the slate stands in for its gaps. Only another
// format or key starts another, since no segment can be made to suit those.

// cutPeriod is what a Period has on an output that splits.
type cutPeriod struct {
	stretches []stretch
	number    int           // of its first piece, within that one's slot
	from, to  time.Duration // since the epoch
	running   *cue.Break    // nil in the programme
	events    []uint32      // the IDs of all the breaks that run in it
	conformed bool          // its segments are made to suit its row
	settled   bool          // no slot before those that were read could change it
}

// stretch is the whole slots [from, to), or else one piece of the slot from.
type stretch struct {
	from, to timeline.Slot
	piece    int // its number, or wholeSlots
}

const wholeSlots = -1

// periods is that function for an output that splits. It starts from the earliest row, so that a Period keeps its start as the window slides.
func (s *splitter) periods() []period {
	whole := *s.Listing
	whole.Rows = slices.Concat(s.Earlier, s.Rows)
	whole.PeriodStart = whole.from()
	usual := periods(&whole)
	if s.Bookmarked {
		usual = append(usual, s.sharedPeriods()...)
	}
	starts := []timeline.Slot{whole.to()}
	for _, p := range usual {
		starts = append(starts, p.start)
	}
	slices.Sort(starts)
	var all []period
	for n := whole.from(); n < whole.to(); n = all[len(all)-1].listedTo {
		row, _ := s.rowOf(n)
		next, _ := slices.BinarySearch(starts, n+1)
		pieces := s.pieces(n)
		for i := range pieces {
			st := stretch{n, n + 1, i}
			if len(pieces) == 1 {
				st.piece = wholeSlots
			}
			if row.Cues().IsZero() {
				st.to = min(row.To, starts[next])
			}
			all = s.extend(all, row, st, starts[next-1] == n && i == 0)
		}
	}
	all = slices.DeleteFunc(all, func(p period) bool { return p.listedTo <= s.from() })
	for i := range all {
		all[i].listedFrom = max(all[i].listedFrom, s.from())
	}
	return all
}

// sharedPeriods returns those that the cluster's window has on an output that does not split.
func (l Listing) sharedPeriods() []period {
	l.PeriodEvery = 0
	return periods(&l)
}

// SharedStart returns where the first of those starts. Every slot from there on is decided, even just after an outage.
func (l Listing) SharedStart() timeline.Slot { return l.sharedPeriods()[0].start }

// extend adds a stretch to the last Period, or starts another. wouldStart says that other outputs start one there.
func (s *splitter) extend(all []period, row outcome.Row, st stretch, wouldStart bool) []period {
	pieces, number := s.pieces(st.from), max(st.piece, 0)
	own, from, to := &pieces[number], s.Channel.Segment.Times(st.from), s.Channel.Segment.Times(st.to)
	if number > 0 {
		from = own.at
	}
	if number+1 < len(pieces) {
		to = pieces[number+1].at
	}
	isMark := number == 0 && s.isMark(row, st.from, own.outermost())
	if len(all) == 0 || isMark || !s.goesOn(&all[len(all)-1], row, own, wouldStart) {
		p := period{start: st.from, listedFrom: st.from, row: row, cuts: &cutPeriod{number: number, from: from, running: own.outermost()}}
		p.cuts.settled = isMark || len(all) > 0 && all[len(all)-1].cuts.settles(p.cuts)
		if like, ok := s.conformed(row); ok && p.cuts.running != nil {
			p.row, p.cuts.conformed = like, true
		}
		all = append(all, p)
	}
	p := &all[len(all)-1]
	p.listedTo, p.cuts.to = st.to, to
	if last := len(p.cuts.stretches) - 1; last >= 0 && st.piece == wholeSlots && p.cuts.stretches[last].piece == wholeSlots {
		p.cuts.stretches[last].to = st.to
	} else {
		p.cuts.stretches = append(p.cuts.stretches, st)
	}
	for _, b := range own.breaks {
		if !slices.Contains(p.cuts.events, b.ID()) {
			p.cuts.events = append(p.cuts.events, b.ID())
		}
	}
	return all
}

// isMark reports whether a Period starts with slot n whatever came before, given the break that it starts in.
func (s *splitter) isMark(row outcome.Row, n timeline.Slot, running *cue.Break) bool {
	ch := s.Channel
	if s.Form != Live || s.PeriodEvery == 0 {
		return false
	}
	if running == nil {
		return n%s.PeriodEvery == 0
	}
	lasted := ch.SegmentOf(n) - ch.SegmentOf(ch.Segment.Into(running.Opens))
	isDue := s.BreakEvery > 0 && lasted > 0 && lasted%s.BreakEvery == 0
	return isDue && n == ch.SegmentStart(n) && s.record(row).Accounted()
}

// settles reports whether the Period that follows p is settled. Only within a break does that go by the slot with which p opened.
func (p *cutPeriod) settles(next *cutPeriod) bool {
	return p.settled || next.running == nil || !sameBreak(p.running, next.running)
}

// SettledFrom returns the first slot from which a live MPD would be the same whatever came before its rows, or else their end.
func (l Listing) SettledFrom() timeline.Slot {
	from := l.from()
	for _, p := range l.splitter().periods() {
		if p.cuts.settled {
			break
		}
		from = p.listedTo
	}
	return from
}

func (s *splitter) goesOn(p *period, row outcome.Row, next *piece, wouldStart bool) bool {
	switch {
	case !sameBreak(p.cuts.running, next.outermost()):
		return false
	case p.cuts.conformed:
		return s.suits(p.row, row)
	}
	return !wouldStart
}

// conformed returns the row that stands for a break which opens with the given one. It has media on every track, in the format
// of what is there or is lost. It fails if a track has no format or key yet.
func (s *splitter) conformed(opening outcome.Row) (like outcome.Row, ok bool) {
	like = opening
	like.Tracks = slices.Clone(opening.Tracks)
	for i, choice := range opening.Tracks {
		own := &like.Tracks[i]
		if own.Marks &^= outcome.Hidden; choice.IsAbsent() || s.Channel.Tracks[i].Kind == config.Text {
			continue
		}
		own.Value = outcome.Value{Size: 1, Init: formatOf(choice)}
		if own.Init.IsZero() || s.Channel.Encrypts(i) && s.key(i, opening) == nil {
			return like, false
		}
	}
	return like, true
}

// suits reports whether a row has the tracks of a conformed one, and all its media can play under that one's init segments and keys.
func (s *splitter) suits(like, row outcome.Row) bool {
	for i, choice := range row.Tracks {
		isMedia := !choice.IsGap() && s.Channel.Tracks[i].Kind != config.Text
		isMisfit := isMedia && (!s.playsUnder(i, choice.Init, like.Tracks[i].Init) || s.needsOwnKey(i, row, like))
		if isMisfit || choice.IsAbsent() != like.Tracks[i].IsAbsent() {
			return false
		}
	}
	return true
}

// segmentFolder returns that of the Period's segments, given the one that other outputs would have. A slot that has a gap is not cut.
func (p *period) segmentFolder(usual string) string {
	switch {
	case p.cuts == nil || p.row.HasGap():
		return usual
	case p.cuts.conformed:
		return CutFolder + strconv.FormatInt(p.start, 10) + "/"
	}
	return CutFolder
}

// times returns when the Period starts and ends, on a timeline that starts with the slot zero.
func (p *period) times(ch *config.Channel, zero timeline.Slot) (from, to time.Duration) {
	from, to = ch.Segment.Times(p.start-zero), ch.Segment.Times(p.listedTo-zero)
	if p.cuts == nil {
		return from, to
	}
	return from + p.cuts.from - ch.Segment.Times(p.start), to + p.cuts.to - ch.Segment.Times(p.listedTo)
}

// carries reports whether the Period has a break's Events. An inserter would replace any that had them.
func (p *period) carries(b cue.Break) bool {
	return p.cuts == nil || !b.Interrupts() || slices.Contains(p.cuts.events, b.ID())
}

// cutTimeline is segmentTimeline for the slots [from, to) of a Period that has cuts.
func (w periodWriter) cutTimeline(track int, from, to timeline.Slot, delay int64) {
	g := &w.Channel.Tracks[track].Grid
	for _, st := range w.cuts.stretches {
		switch {
		case st.piece == wholeSlots:
			w.segmentRuns(g, max(st.from, from), min(st.to, to), delay)
		case from <= st.from && st.from < to:
			start, end := w.split.ticksOf(track, st.from, st.piece)
			w.raw(`<S t="`).number(start + delay).raw(`" d="`).number(end - start).raw(`"/>`)
		}
	}
}

// ticksOf returns the decode times [from, to) of one of slot n's pieces.
func (s *splitter) ticksOf(track int, n timeline.Slot, number int) (from, to int64) {
	all := s.pieces(n)
	if number+1 < len(all) {
		return all[number].tick(s.Channel, track, n), all[number+1].ticks[track]
	}
	return all[number].tick(s.Channel, track, n), s.Channel.Tracks[track].Grid.Name(n + 1)
}
