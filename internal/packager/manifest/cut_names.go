package manifest

import (
	"bytes"
	"slices"
	"strconv"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
)

// CutFolder is the folder, inside a track's, of the segments of an output that splits:
//
//	{from}-{to}.m4s     those decode times, for HLS
//	{time}.m4s          the piece that is presented from then, for DASH
//	{slot}/{time}.m4s   the same, in the Period of a break that starts in that slot
const CutFolder = "cut/"

// CutName is such a name, without its suffix.
type CutName struct {
	From, To int64         // To is 0 in DASH
	Like     timeline.Slot // the break's first slot
	InBreak  bool
}

// ParseCutName accepts only the one spelling of each.
func ParseCutName(name []byte) (n CutName, ok bool) {
	ok = true
	number := func(digits []byte) int64 {
		value, _ := strconv.ParseUint(string(digits), 10, 62)
		ok = ok && strconv.FormatUint(value, 10) == string(digits)
		return int64(value)
	}
	if from, to, isRange := bytes.Cut(name, []byte("-")); isRange {
		n.From, n.To = number(from), number(to)
		return n, ok && n.From < n.To
	}
	if like, rest, inBreak := bytes.Cut(name, []byte("/")); inBreak {
		n.Like, n.InBreak, name = number(like), true, rest
	}
	n.From = number(name)
	return n, ok
}

// Slots returns the first and the last that have the name's media.
func (n CutName) Slots(g *timeline.Grid) (first, last timeline.Slot) {
	from, _ := g.FrameAt(n.From)
	to, _ := g.FrameAt(max(n.From, n.To-1))
	return g.SlotOf(from), g.SlotOf(to)
}

// Cutting is how the segment with a CutName is made.
type Cutting struct {
	From, To int64       // the decode times that it keeps of its slots
	Like     outcome.Row // has the init segment that it plays under, and the record with its key
	IsWhole  bool        // it is just what other outputs serve for its slot
	IsSlate  bool
}

// Cutting returns that of a name, or false if no manifest of the output can list it. Rows must be those of the name's Slots,
// and Earlier that of its Like, if that comes before them.
func (l Listing) Cutting(track int, name CutName) (c Cutting, listed bool) {
	s, g := l.splitter(), &l.Channel.Tracks[track].Grid
	first, last := name.Slots(g)
	row, _ := s.rowOf(first)
	if c.Like = row; row.Tracks[track].IsAbsent() || row.HasGap() && !name.InBreak {
		return c, false
	}
	if name.To != 0 {
		isCut := func(n timeline.Slot, tick int64) bool {
			return slices.ContainsFunc(s.pieces(n)[1:], func(p piece) bool { return p.ticks[track] == tick })
		}
		c.From, c.To = name.From, name.To
		if first == last {
			return c, c.From == g.Name(first) && isCut(first, c.To)
		}
		return c, isCut(first, c.From) && s.joinsNext(first) && (c.To == g.Name(last+1) || isCut(last, c.To))
	}
	if name.InBreak {
		opening, known := s.rowOf(name.Like)
		if c.Like, listed = s.conformed(opening); !known || !listed || !s.suits(c.Like, row) {
			return c, false
		}
	}
	delay := int64(0)
	if l.Channel.Tracks[track].Kind != config.Text {
		delay = s.delay(track, c.Like)
	}
	for i, p := range s.pieces(first) {
		if c.From, c.To = s.ticksOf(track, first, i); c.From+delay != name.From {
			continue
		}
		c.IsWhole, c.IsSlate = len(s.pieces(first)) == 1 && !name.InBreak, row.Tracks[track].IsGap()
		// Only a break's own pictures may be had under the key that it began with.
		return c, !name.InBreak || p.outermost() != nil && slices.ContainsFunc(cue.Unpack(c.Like.Cues()), p.outermost().Is)
	}
	return c, false
}
