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
//	{from}-{to}.m4s          those decode times, for HLS
//	{slot}/{from}-{to}.m4s   the same for a part, under the map of that segment's slot
//	{time}.m4s               the piece that is presented from then, for DASH
//	{slot}/{time}.m4s        the same, in the Period of a break that starts in that slot
const CutFolder = "cut/"

// CutName is such a name, without its suffix.
type CutName struct {
	From, To int64         // To is 0 in DASH
	Like     timeline.Slot // the slot whose init segment and key it plays under
	HasLike  bool
}

// ParseCutName accepts only the one spelling of each.
func ParseCutName(name []byte) (n CutName, ok bool) {
	ok = true
	number := func(digits []byte) int64 {
		value, _ := strconv.ParseUint(string(digits), 10, 62)
		ok = ok && strconv.FormatUint(value, 10) == string(digits)
		return int64(value)
	}
	if like, rest, hasLike := bytes.Cut(name, []byte("/")); hasLike {
		n.Like, n.HasLike, name = number(like), true, rest
	}
	if from, to, isRange := bytes.Cut(name, []byte("-")); isRange {
		n.From, n.To = number(from), number(to)
		return n, ok && n.From < n.To
	}
	n.From = number(name)
	return n, ok
}

// cutName writes the URL of one for HLS.
func (t *text) cutName(track *config.Track, name CutName) *text {
	if t.raw(CutFolder); name.HasLike {
		t.number(name.Like).raw("/")
	}
	return t.number(name.From).raw("-").number(name.To).raw(suffixOf(track)).carry()
}

// Slots returns the first and the last that have the name's media.
func (n CutName) Slots(g *timeline.Grid) (first, last timeline.Slot) {
	from, _ := g.FrameAt(n.From)
	to, _ := g.FrameAt(max(n.From, n.To-1))
	return g.SlotOf(from), g.SlotOf(to)
}

// Cutting is how the segment with a CutName is made.
type Cutting struct {
	From, To int64            // the decode times that it keeps of its slots
	Format   outcome.Digest   // names the init segment that it plays under
	Record   outcome.InitName // has its key
	Choices  []outcome.Choice // for each of its slots; a gap stands for the slate, or for no subtitles
	IsWhole  bool             // it is just what other outputs serve for its slot

	CrossesKeys bool // it has media under another slot's key, which only slots from before outcome.Accounted allow
}

// Cutting returns that of a name, or false if no manifest of the output can list it. The listing is of the slots that the name counts
// in, which for HLS are those that were decided, and Like must be one of those. Rows and Earlier hold its Like and its Slots, each from the start of its segment.
func (l Listing) Cutting(track int, name CutName) (c Cutting, listed bool) {
	s, isText := l.splitter(), l.Channel.Tracks[track].Kind == config.Text
	first, last := name.Slots(&l.Channel.Tracks[track].Grid)
	like, _ := s.rowOf(first)
	if name.HasLike {
		like, _ = s.rowOf(name.Like)
	}
	if name.To == 0 {
		c, listed = s.cutForDASH(track, name, like)
	} else {
		c.From, c.To = name.From, name.To
		listed = s.hasMap(track, like) && s.isBoundary(track, first, c.From) && s.isBoundary(track, last, c.To)
	}
	c.Format, c.Record = formatOf(like.Tracks[track]), l.firstPart(like).RecordName()
	for n := first; n <= last; n++ {
		row, _ := s.rowOf(n)
		choice := row.Tracks[track]
		if s.needsOwnKey(track, row, like) || !isText && !s.playsUnder(track, choice.Init, c.Format) {
			choice = outcome.Choice{}
		}
		c.CrossesKeys = c.CrossesKeys || !choice.IsGap() && !s.sharesKey(track, row, like)
		c.Choices = append(c.Choices, choice)
	}
	return c, listed
}

// Joins reports whether a playlist joins segment n to the slot before from a decode time on, and so has it under that slot's key.
// The listing is of the slots that were decided, from up to LookBack segments before it.
func (l Listing) Joins(track int, n timeline.Slot, from int64) bool {
	if l.Channel.HasParts() {
		l.Stored, l.Channel, l.Rows = &Parts{l.Channel, l.Rows}, l.Channel.Joined(), nil
	}
	s := l.splitter()
	return s.startsEarly(track, n) && s.start(track, n) <= from
}

// isBoundary reports whether one of slot n's pieces starts or ends at a decode time.
func (s *splitter) isBoundary(track int, n timeline.Slot, tick int64) bool {
	startsThen := func(p piece) bool { return p.tick(s.Channel, track, n) == tick }
	return tick == s.Channel.Tracks[track].Grid.Name(n+1) || slices.ContainsFunc(s.pieces(n), startsThen)
}

func (s *splitter) cutForDASH(track int, name CutName, like outcome.Row) (c Cutting, listed bool) {
	n, _ := name.Slots(&s.Channel.Tracks[track].Grid)
	row, _ := s.rowOf(n)
	if row.Tracks[track].IsAbsent() || row.HasGap() && !name.HasLike {
		return c, false
	}
	if name.HasLike {
		if like, listed = s.conformed(like); !listed || !s.suits(like, row) {
			return c, false
		}
	}
	delay := int64(0)
	if s.Channel.Tracks[track].Kind != config.Text {
		delay = s.delay(track, like)
	}
	for i, p := range s.pieces(n) {
		if c.From, c.To = s.ticksOf(track, n, i); c.From+delay != name.From {
			continue
		}
		c.IsWhole = len(s.pieces(n)) == 1 && !name.HasLike
		// Only a break's own pictures may be had in its Period.
		return c, !name.HasLike || p.outermost() != nil && slices.ContainsFunc(cue.Unpack(like.Cues()), p.outermost().Is)
	}
	return c, false
}
