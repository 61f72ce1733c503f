package manifest

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/cue"
)

// HLS numbers its segments, and no window could know how many cuts came before it. So a playlist keeps one segment for each slot,
// and moves the boundary after a splice back onto it:
//
//	slots      | n        : tail | n+1             |
//	segments   | n        | n+1                    |
//
// The tail can join the next slot only if that plays under the same map. So a slot with a splice is listed once the next is decided.

// AwaitsNext reports whether the listing's last slot has a cut, and so cannot be listed in HLS until Later has a row.
func (l Listing) AwaitsNext() bool {
	l.Rows, l.Earlier, l.Later = l.Rows[len(l.Rows)-1:], nil, nil
	return len(l.splitter().pieces(l.to()-1)) > 1
}

// tail returns the piece of slot n with which segment n+1 starts, or nil if that starts with its own slot.
// It is the last that enters or leaves a break, or else the last.
func (s *splitter) tail(n timeline.Slot) *piece {
	if s == nil {
		return nil
	}
	all := s.pieces(n)
	chosen := len(all) - 1
	if chosen == 0 || !s.joinsNext(n) || !sameBreak(all[chosen].outermost(), s.pieces(n + 1)[0].outermost()) {
		return nil
	}
	for i := 1; i < len(all); i++ {
		if !sameBreak(all[i-1].outermost(), all[i].outermost()) {
			chosen = i
		}
	}
	return &all[chosen]
}

// joinsNext reports whether one segment can hold media of slot n and of the next, on every track.
func (s *splitter) joinsNext(n timeline.Slot) bool {
	row, _ := s.rowOf(n)
	next, known := s.rowOf(n + 1)
	if !known || next.HasGap() {
		return false
	}
	for i, choice := range row.Tracks {
		if choice.IsAbsent() != next.Tracks[i].IsAbsent() || !s.mapOf(i, row).equal(s.mapOf(i, next)) {
			return false
		}
	}
	return true
}

// isCut reports whether segment n is not just its slot.
func (s *splitter) isCut(n timeline.Slot) bool { return s.tail(n-1) != nil || s.tail(n) != nil }

// cutSegment lists such a segment. Its name has both ends, since a recording that starts or ends there has the slot whole.
func (t *text) cutSegment(s *splitter, track int, n timeline.Slot, gone bool) {
	ch := s.Channel
	g := &ch.Tracks[track].Grid
	from, to := g.Name(n), g.Name(n+1)
	if tail := s.tail(n - 1); tail != nil {
		from, gone = tail.ticks[track], gone || s.Takedowns.Touch(ch, n-1, n)
	}
	if tail := s.tail(n); tail != nil {
		to = tail.ticks[track]
	}
	if gone {
		t.raw("#EXT-X-GAP\n")
	}
	t.raw("#EXTINF:").decimal(to-from, g.Timescale, 1e6).raw(",\n")
	t.raw(CutFolder).number(from).raw("-").number(to).raw(suffixOf(&ch.Tracks[track])).carry().raw("\n")
}

// cutRanges is ranges for segment n. A slot's date ranges go with its tail, so that a break's stands at the segment that starts it.
func (w *breakTags) cutRanges(s *splitter, row outcome.Row, n timeline.Slot) {
	if s.tail(n-1) != nil {
		before, _ := s.rowOf(n - 1)
		w.ranges(s.Channel, before, n-1, n)
	}
	if s.tail(n) == nil {
		w.ranges(s.Channel, row, n, n+1)
	}
}

// cutMarkers is markers for segment n, which lies in one break or in none.
func (w *breakTags) cutMarkers(s *splitter, n timeline.Slot) {
	running, starts := s.pieces(n)[0].outermost(), s.Channel.Segment.Times(n)
	var before *cue.Break
	if _, known := s.rowOf(n - 1); known {
		before = s.pieces(n - 1)[0].outermost()
	} else if running != nil && running.Opens < starts {
		before = running
	}
	if tail := s.tail(n - 1); tail != nil {
		starts = tail.at
	}
	if sameBreak(before, running) {
		w.mark(starts, nil, running, nil)
	} else {
		w.mark(starts, before, nil, running)
	}
}
