package manifest

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
)

// HLS numbers its segments, and no window could know how many cuts came before it. So a playlist keeps one segment for each slot,
// and moves the boundary after a splice back onto it:
//
//	slots      | n        : tail | n+1             |
//	segments   | n        | n+1                    |
//
// Segment n is listed as soon as its splice is decided, and nothing later may change it. So segment n+1 is listed under the tail's map,
// and slot n+1 is made to suit that, with the slate for any gap. If its format or its key rules that out, the tail is a segment by itself,
// and the whole slot takes its place.

// LookBack is how many slots before a segment settle where it starts.
const LookBack = 2

// storedIn returns what cuts the slots that were decided for slot n, and those of them that are known. With parts, those are its parts.
func (s *splitter) storedIn(n timeline.Slot) (stored *splitter, from, to timeline.Slot) {
	if s.Stored == nil {
		if _, known := s.rowOf(n); known {
			return s, n, n + 1
		}
		return s, n, n
	}
	ch := s.Stored.Channel
	if s.parts[n] == nil {
		l := Listing{Channel: ch, Inits: s.Inits, Output: s.Output, Filter: s.Filter, Excluded: s.Excluded}
		for k := ch.Slots(n); k < ch.Slots(n+1); k++ {
			if row, known := rowIn(s.Stored.Rows, k); known {
				l.Rows = append(l.Rows, outcome.Row{From: k, To: k + 1, Tracks: row.Tracks})
			}
		}
		s.parts[n] = l.splitter()
	}
	return s.parts[n], ch.Slots(n), ch.Slots(n) + int64(len(s.parts[n].rows))
}

// firstRow returns the row with which slot n starts.
func (s *splitter) firstRow(n timeline.Slot) (outcome.Row, bool) {
	stored, from, _ := s.storedIn(n)
	return stored.rowOf(from)
}

// runningAt returns the break in which slot n starts, or nil.
func (s *splitter) runningAt(n timeline.Slot) *cue.Break {
	if row, known := s.rowOf(n); known && row.Cues().IsZero() {
		return nil
	}
	stored, from, _ := s.storedIn(n)
	return stored.pieces(from)[0].outermost()
}

// tail returns the piece of slot n that starts at its splice, or nil. No later part has a say in it.
func (s *splitter) tail(n timeline.Slot) *piece {
	if s == nil {
		return nil
	}
	if row, known := s.rowOf(n); known && row.Cues().IsZero() {
		return nil
	}
	stored, from, to := s.storedIn(n)
	for k := from; k < to; k++ {
		if row, _ := stored.rowOf(k); row.HasGap() {
			return nil
		}
		all := stored.pieces(k)
		i := len(all) - 1
		for i > 0 && sameBreak(all[i-1].outermost(), all[i].outermost()) {
			i--
		}
		if sameBreak(all[i].outermost(), s.runningAt(n)) {
			continue
		}
		tail := piece{at: max(all[i].at, stored.Channel.Segment.Times(k)), breaks: all[i].breaks}
		for track := range s.Channel.Tracks {
			tail.ticks = append(tail.ticks, all[i].tick(stored.Channel, track, k))
		}
		return &tail
	}
	return nil
}

// tailOn is tail for a slot that has a track.
func (s *splitter) tailOn(track int, n timeline.Slot) *piece {
	tail := s.tail(n)
	if tail == nil {
		return nil
	}
	if row, _ := s.firstRow(n); row.Tracks[track].IsAbsent() {
		return nil
	}
	return tail
}

// start returns the decode time with which segment n starts on a track.
func (s *splitter) start(track int, n timeline.Slot) int64 {
	g := &s.Channel.Tracks[track].Grid
	if s.joinsNext(track, n-1) {
		return g.Name(n - 1)
	}
	if tail := s.tailOn(track, n-1); tail != nil {
		return tail.ticks[track]
	}
	return g.Name(n)
}

// joinsNext reports whether a tail by itself has taken slot n's number, so that the whole slot opens the next segment.
func (s *splitter) joinsNext(track int, n timeline.Slot) bool {
	return s.tailOn(track, n-1) != nil && s.changesMap(track, n)
}

// changesMap reports whether slot n has a map of its own, and cannot play under that of the slot before.
func (s *splitter) changesMap(track int, n timeline.Slot) bool {
	before, _ := s.firstRow(n - 1)
	row, known := s.firstRow(n)
	return known && s.Channel.Tracks[track].Kind != config.Text && s.hasMap(track, row) &&
		(!s.playsUnder(track, formatOf(row.Tracks[track]), formatOf(before.Tracks[track])) || s.needsOwnKey(track, row, before))
}

// hasMap reports whether a row gives a track a format, and any key that it needs.
func (l *Listing) hasMap(track int, row outcome.Row) bool {
	choice := row.Tracks[track]
	hasFormat := !choice.IsGap() || !formatOf(choice).IsZero() || l.Channel.Tracks[track].Kind == config.Text
	return !choice.IsAbsent() && hasFormat && (!l.Channel.Encrypts(track) || l.key(track, row) != nil)
}

// startsEarly reports whether segment n starts in the slot before its own.
func (s *splitter) startsEarly(track int, n timeline.Slot) bool {
	return s != nil && s.start(track, n) < s.Channel.Tracks[track].Grid.Name(n)
}

// isCut reports whether segment n is not just its slot.
func (s *splitter) isCut(track int, n timeline.Slot) bool {
	return s.startsEarly(track, n) || s.startsEarly(track, n+1)
}

// isAccounted is presentation.Record.Accounted for slot n.
func (s *splitter) isAccounted(n timeline.Slot) bool {
	row, known := s.firstRow(n)
	return known && s.record(row).Accounted()
}

// needsParameterSets reports whether segment n, though it is just its slot, must bring its own as a cut one does.
//
// A segment that is cut may end with another encoder's, or the slate's. A decoder keeps those until the map changes, and through gaps.
// LookBack slots cannot always tell whether the segment before was cut, so this holds wherever it would matter. Parts bring their own anyway.
func (s *splitter) needsParameterSets(track int, n timeline.Slot) bool {
	if s == nil || !s.Channel.External || s.Channel.OfParts || s.Channel.Tracks[track].Kind != config.Video {
		return false
	}
	row, _ := s.rowOf(n)
	before, known := s.rowOf(n - 1)
	own := row.Tracks[track]
	if !known || own.IsGap() || before.Tracks[track].IsAbsent() {
		return false
	}
	if last := before.Tracks[track]; last.IsGap() || last.Init == own.Init {
		return last.IsGap() && s.isAccounted(n)
	}
	opening, known := s.rowOf(n - 2)
	return known && formatOf(opening.Tracks[track]) == own.Init && s.isAccounted(n)
}

// cutOpening returns the map, the time and the delay of a segment that is cut. They are those of the slot in which it starts.
func (s *splitter) cutOpening(track int, n timeline.Slot) (m mapping, starts time.Duration, delay int64) {
	t := &s.Channel.Tracks[track]
	if starts = t.Grid.FrameTime(t.Grid.FirstFrame(n)); s.startsEarly(track, n) {
		starts, n = timeOf(&t.Grid, s.start(track, n)), n-1
	}
	if t.Kind == config.Text {
		return m, starts, 0
	}
	row, _ := s.firstRow(n)
	format := formatOf(row.Tracks[track])
	return mapping{outcome.InitFile(format), s.key(track, row)}, starts, s.named(track, format).Delay
}

// showsSlate reports whether the slate stands in for slot n's gaps, whatever the channel's setting.
func (s *splitter) showsSlate(n timeline.Slot) bool {
	for track := range s.Channel.Tracks {
		if s.startsEarly(track, n) {
			return true
		}
	}
	return s.tail(n-1) != nil || s.tail(n) != nil
}

// isMisfit reports whether slot n must share a segment with the slot before, under whose map it cannot play. The slate replaces it.
func (s *splitter) isMisfit(track int, n timeline.Slot) bool {
	return s.joinsNext(track, n-1) && s.changesMap(track, n) && s.tailOn(track, n-1) == nil
}

// withMisfitsLost returns rows in which those are gaps, so that they are flagged. A format changes only at a row's start.
func (s *splitter) withMisfitsLost(rows []outcome.Row) (all []outcome.Row) {
	for _, row := range rows {
		if s.tail(row.From-2) != nil {
			first := outcome.Row{From: row.From, To: row.From + 1, Tracks: slices.Clone(row.Tracks)}
			for track := range first.Tracks {
				if s.isMisfit(track, first.From) {
					first.Tracks[track].Value = outcome.Value{}
				}
			}
			all, row.From = append(all, first), first.To
		}
		if row.From < row.To {
			all = append(all, row)
		}
	}
	return all
}

// cutSegment lists a segment that is cut. Its name has both ends, since a recording that starts there has no tail before it.
func (t *text) cutSegment(s *splitter, track int, n timeline.Slot) {
	own := &s.Channel.Tracks[track]
	name := CutName{From: s.start(track, n), To: s.start(track, n+1)}
	if s.finished() {
		name.To = min(name.To, own.Grid.Name(s.to()))
	}
	if first, last := name.Slots(&own.Grid); s.Takedowns.Touch(s.Channel, first, last+1) {
		t.raw("#EXT-X-GAP\n")
	}
	t.raw("#EXTINF:").decimal(name.To-name.From, own.Grid.Timescale, 1e6).raw(",\n")
	t.cutName(own, name).raw("\n")
}

// cutRanges is ranges for segment n. A slot's date ranges go with its tail, so that a break's stands at the segment that starts it.
func (w *breakTags) cutRanges(s *splitter, n timeline.Slot) {
	if before, known := s.rowOf(n - 1); known && s.tail(n-1) != nil {
		w.ranges(s.Channel, before, n-1, n)
	}
	if row, known := s.rowOf(n); known && s.tail(n) == nil {
		w.ranges(s.Channel, row, n, n+1)
	}
}

// openingMarkers is markers for the start of segment n. It comes before any of the segment's parts.
func (w *breakTags) openingMarkers(s *splitter, track int, n timeline.Slot) {
	running, starts := s.runningAt(n), s.Channel.Segment.Times(n)
	before := s.runningAt(n - 1)
	if _, known := s.firstRow(n - 1); !known && running != nil && running.Opens < starts {
		before = running
	}
	if s.opensUndecided(track, n) {
		running, starts = before, s.Channel.Segment.Times(n-1)
	} else if tail := s.tail(n - 1); tail != nil {
		running, starts = tail.outermost(), tail.at
	} else if s.joinsNext(track, n-1) && s.isAccounted(n-1) {
		if _, known := s.firstRow(n); !known { // a recording ends here, and says nothing of the break's end
			running = before
		}
		if sameBreak(before, running) {
			starts = s.Channel.Segment.Times(n - 1)
		}
	}
	if sameBreak(before, running) {
		w.mark(starts, nil, running, nil)
	} else {
		w.mark(starts, before, nil, running)
	}
}

// opensUndecided reports whether segment n opens with the whole slot before, whose first parts are listed before its splices are known.
func (s *splitter) opensUndecided(track int, n timeline.Slot) bool {
	return s.Stored != nil && s.joinsNext(track, n-1) && s.isAccounted(n-1)
}

// laterMarkers marks the splices inside segment n that its opening tags could not. They follow its parts.
func (w *breakTags) laterMarkers(s *splitter, track int, n timeline.Slot) {
	moveOn := func(at time.Duration, from, to *cue.Break) {
		if !sameBreak(from, to) {
			w.mark(at, from, nil, to)
		}
	}
	last := s.tail(n - 1)
	if s.opensUndecided(track, n) {
		if last == nil {
			last = &piece{at: s.Channel.Segment.Times(n - 1)}
			if running := s.runningAt(n - 1); running != nil {
				last.breaks = []cue.Break{*running}
			}
		}
		moveOn(last.at, s.runningAt(n-1), last.outermost())
	}
	if _, known := s.firstRow(n); known && last != nil {
		moveOn(last.at, last.outermost(), s.runningAt(n))
	}
}
