package manifest

import (
	"slices"
	"sort"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
)

// An output with `breaks: split` cuts a slot into pieces at its splices. Where it cuts follows from that slot's row alone: from its
// breaks, and from the keyframes of its pictures. A splice with no keyframe takes effect at the next, which may open the next slot.
// See journal/cutting-at-splices.md.

// piece is a slot, or its part from one cut to the next.
type piece struct {
	at     time.Duration // when it starts, since the epoch
	ticks  []int64       // each track's decode time then; nil at the slot's start
	breaks []cue.Break   // those that run through it, the outermost first
}

// outermost returns the break that the piece is in, or nil for the programme.
func (p *piece) outermost() *cue.Break {
	if len(p.breaks) == 0 {
		return nil
	}
	return &p.breaks[0]
}

func sameBreak(a, b *cue.Break) bool { return a == b || a != nil && b != nil && a.Is(*b) }

// tick returns the decode time with which a piece of slot n starts on a track.
func (p *piece) tick(ch *config.Channel, track int, n timeline.Slot) int64 {
	if p.ticks == nil {
		return ch.Tracks[track].Grid.Name(n)
	}
	return p.ticks[track]
}

// splitter cuts a listing's slots.
type splitter struct {
	*formats
	rows  []outcome.Row // with those before the listing's, as its output shows them
	cut   map[timeline.Slot][]piece
	parts map[timeline.Slot]*splitter // see storedIn
}

// splitter must be called before blackOut.
func (l *Listing) splitter() *splitter {
	l.Earlier = brokenAtSegments(l.Channel, l.Earlier)
	s := &splitter{l.formats(), slices.Concat(l.Earlier, l.Rows), map[timeline.Slot][]piece{}, map[timeline.Slot]*splitter{}}
	for i, row := range s.rows {
		s.rows[i] = l.shown(row)
	}
	return s
}

// brokenAtSegments ends each row that starts inside a segment with that segment, since it goes by the record of the segment's first part.
func brokenAtSegments(ch *config.Channel, rows []outcome.Row) (broken []outcome.Row) {
	for _, row := range rows {
		if next := ch.Slots(ch.SegmentFrom(row.From)); row.From < next && next < row.To {
			broken = append(broken, outcome.Row{From: row.From, To: next, Tracks: row.Tracks})
			row.From = next
		}
		broken = append(broken, row)
	}
	return broken
}

// rowOf returns slot n's, or false if that is not known.
func (s *splitter) rowOf(n timeline.Slot) (outcome.Row, bool) { return rowIn(s.rows, n) }

func rowIn(rows []outcome.Row, n timeline.Slot) (outcome.Row, bool) {
	i := sort.Search(len(rows), func(i int) bool { return rows[i].To > n })
	if i == len(rows) || rows[i].From > n {
		return outcome.Row{}, false
	}
	return rows[i], true
}

var uncut = []piece{{}}

// pieces returns those of slot n. There is at least one.
func (s *splitter) pieces(n timeline.Slot) []piece {
	row, _ := s.rowOf(n)
	if row.Cues().IsZero() {
		return uncut
	}
	if s.cut[n] == nil {
		s.cut[n] = s.cutSlot(row, n)
	}
	return s.cut[n]
}

func (s *splitter) cutSlot(row outcome.Row, n timeline.Slot) []piece {
	from, to := s.Channel.Segment.Times(n), s.Channel.Segment.Times(n+1)
	breaks := slices.DeleteFunc(cue.Unpack(row.Cues()), func(b cue.Break) bool { return !b.Interrupts() })
	runningAt := func(at time.Duration) []cue.Break {
		return slices.DeleteFunc(slices.Clone(breaks), func(b cue.Break) bool { return b.Opens > at || b.Closed() && b.Closes <= at })
	}
	all := []piece{{at: from, breaks: runningAt(from)}}
	if row.HasGap() {
		return all
	}
	var splices []time.Duration
	for _, b := range breaks {
		splices = append(splices, b.Opens, b.Closes)
	}
	slices.Sort(splices)
	for _, splice := range splices {
		if splice <= from || splice >= to {
			continue
		}
		next, found := s.cutAt(row, n, splice)
		if !found {
			break
		}
		if s.leavesRoom(row, n, &all[len(all)-1], &next) {
			all = append(all, next)
		}
		all[len(all)-1].breaks = runningAt(splice)
	}
	return all
}

// leavesRoom reports whether every track has something between the starts of two pieces.
func (s *splitter) leavesRoom(row outcome.Row, n timeline.Slot, a, b *piece) bool {
	for i, choice := range row.Tracks {
		if !choice.IsAbsent() && b.tick(s.Channel, i, n) <= a.tick(s.Channel, i, n) {
			return false
		}
	}
	return true
}

// cutAt returns the piece that starts where a splice takes effect, or false if it does so in the next slot.
func (s *splitter) cutAt(row outcome.Row, n timeline.Slot, splice time.Duration) (p piece, found bool) {
	p.ticks = make([]int64, len(row.Tracks))
	if p.at, found = s.cutPictures(row, n, splice, p.ticks); !found {
		return p, false
	}
	for i, choice := range row.Tracks {
		switch track := &s.Channel.Tracks[i]; {
		case choice.IsAbsent():
		case track.Kind == config.Text:
			p.ticks[i] = min(ticksInto(&track.Grid, p.at), track.Grid.Name(n+1)-1)
		case track.Kind == config.Audio:
			// The piece starts with the frame that is playing then, since dash.js may skip a short one that starts after its Period. Each side has some.
			g, delay := &track.Grid, s.delay(i, row)
			playing, _ := g.FrameAt(ticksInto(g, p.at) - delay)
			last, _ := g.FrameAt(g.Name(n+1) - delay - 1)
			p.ticks[i] = g.DecodeTime(min(max(playing, g.FirstFrame(n)+1), last))
		}
	}
	return p, true
}

// cutPictures finds the first keyframes for a splice that all renditions share, give or take their rates, and returns when the last is shown.
// So every rendition's piece covers the start of its Period.
func (s *splitter) cutPictures(row outcome.Row, n timeline.Slot, splice time.Duration, ticks []int64) (at time.Duration, found bool) {
	var shown []time.Duration
	var longestFrame time.Duration
	for i, choice := range row.Tracks {
		if choice.IsAbsent() || s.Channel.Tracks[i].Kind != config.Video {
			continue
		}
		g, delay := &s.Channel.Tracks[i].Grid, s.delay(i, row)
		k := g.FirstFrame(n) + keyframeFor(choice.Keyframes, cue.FrameAt(g, splice-timeOf(g, delay))-g.FirstFrame(n), g.Frames(n))
		if ticks[i] = g.DecodeTime(k); ticks[i]+delay >= g.Name(n+1) { // a piece is named by when it is shown, which must tell its slot
			return 0, false
		}
		shown, longestFrame = append(shown, timeOf(g, ticks[i]+delay)), max(longestFrame, timeOf(g, g.FrameTicks))
	}
	switch {
	case shown == nil:
		return splice, true
	case slices.Max(shown)-slices.Min(shown) > 2*longestFrame:
		return s.cutPictures(row, n, slices.Max(shown), ticks)
	}
	return slices.Max(shown), true
}

// keyframeFor returns the position of the keyframe that serves a splice at some position, or else that of the slot's end.
// It may be a frame early, since another encoder may round the other way.
func keyframeFor(keyframes outcome.Keyframes, splice, end int64) int64 {
	all := append(slices.AppendSeq([]int64{0}, keyframes.Each), end)
	i, isExact := slices.BinarySearch(all, min(splice, end))
	if !isExact && i > 0 && all[i-1] == splice-1 {
		i--
	}
	return all[i]
}

// timeOf returns the time of so many of a grid's ticks, rounded up so that ticksInto undoes it.
func timeOf(g *timeline.Grid, ticks int64) time.Duration {
	return -timeline.NewRatio(1, g.Timescale).Times(-ticks)
}

func ticksInto(g *timeline.Grid, at time.Duration) int64 {
	return timeline.NewRatio(1, g.Timescale).Into(at)
}
