package verdict

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"lockstep/audit/layout"
	"lockstep/audit/record"
)

// splice is the start or the end of a break that was signalled.
type splice struct {
	at  time.Time
	cue record.Fault
}

func (s splice) out() bool { return s.at.Equal(s.cue.From) }

// splitter is one channel on the output that splits.
type splitter struct {
	*judge
	ch      *layout.Channel
	splices []splice
	first   map[[3]int64]record.Piece // by track, number and part
	hashes  map[string]uint64         // by track and URI
	newest  []edge                    // each higher than the one before in its format
}

type edge struct {
	slot int64
	seen record.Millis
	dash bool
}

// splits checks the output that cuts at ad breaks against the cues, live and the blackouts.
func (j *judge) splits() {
	var all []*splitter
	for _, ch := range j.cluster.Channels {
		s := &splitter{judge: j, ch: ch, first: map[[3]int64]record.Piece{}, hashes: map[string]uint64{}}
		for _, f := range j.Faults {
			if (f.Kind == record.Cue || f.Kind == record.FailedCue) && slices.Contains(f.Channels, ch.Name) {
				s.splices = append(s.splices, splice{f.From, f}, splice{f.To, f})
			}
		}
		all = append(all, s)
	}
	for _, l := range slices.SortedFunc(slices.Values(j.SplitListings), func(a, b record.SplitListing) int { return cmp.Compare(a.Got(), b.Got()) }) {
		all[l.Channel].listing(l)
	}
	for _, b := range j.SplitBodies {
		all[b.Channel].body(b)
	}
}

func (s *splitter) slotOf(p record.Piece, tick int64) int64 {
	return s.ch.Tracks[p.Track].SlotAround(tick, 0)
}

func (s *splitter) check(holds bool, check Check, e record.Exchange, p record.Piece, why string) {
	s.require(holds, check, slotKey(e.Channel, p.Track, s.slotOf(p, p.From)), e.Got(), func() string { return fmt.Sprintf("%s: %+v: %s", why, p, s.answer(e)) })
}

func (s *splitter) listing(l record.SplitListing) {
	if l.Unknown() {
		s.check(l.Recording || !s.inService(l.Exchange), SplitLate, l.Exchange, record.Piece{}, "refused")
		return
	}
	s.check(l.Done() && l.Problem == "" && len(l.Pieces) > 0, WrongSplice, l.Exchange, record.Piece{}, "no manifest")
	var segment, part record.Piece // the last of each
	for i, p := range l.Pieces {
		if atItsEdge := l.Recording && (i < 2 || i == len(l.Pieces)-1); !l.DASH && !atItsEdge {
			s.unchanged(l, p)
		}
		before := &segment
		if p.Part > 0 {
			before = &part
		}
		follows := before.URI != "" && before.Track == p.Track
		s.check(!follows || before.To == p.From, WrongSplice, l.Exchange, p, "it does not start where the last ended")
		if p.Part == 0 {
			s.check(s.mayStart(p), WrongSplice, l.Exchange, p, "it starts neither a slot nor at a splice")
			if follows {
				s.cutAtSplices(l, *before, p)
			}
		}
		*before = p
	}
	if !l.Recording && segment.URI != "" {
		s.edge(l, segment)
	}
}

// unchanged demands one entry for each media sequence number, live and in recordings. Those start and end with a slot, so their first two entries and their last may differ.
func (s *splitter) unchanged(l record.SplitListing, p record.Piece) {
	id := [3]int64{int64(p.Track), p.Number, int64(p.Part)}
	if p.Gap {
		p.Init = "" // a gap has none of its own
	}
	if first, again := s.first[id]; again {
		s.check(p == first, SplitRewritten, l.Exchange, p, fmt.Sprintf("it was %s under %s, with %q", first.URI, first.Init, first.Cues))
	} else {
		s.first[id] = p
	}
}

// edge checks promises 3 and 5 on a live manifest's last segment. In HLS, its slot may have an end that is still to be listed.
func (s *splitter) edge(l record.SplitListing, last record.Piece) {
	slot := s.slotOf(last, last.To-s.cut(slotKey(l.Channel, last.Track, s.ch.First)).FrameTicks)
	ahead := slices.ContainsFunc(s.newest, func(e edge) bool { return e.dash == l.DASH && e.slot > slot && e.seen <= l.Sent })
	s.check(!ahead, SplitRewritten, l.Exchange, last, "an earlier answer had more")
	if !slices.ContainsFunc(s.newest, func(e edge) bool { return e.dash == l.DASH && e.slot >= slot }) {
		s.newest = append(s.newest, edge{slot, l.Got(), l.DASH})
	}
	_, nextEnds := s.slotSpan(l.Channel, slot+1)
	s.check(!s.inService(l.Exchange) || l.Sent <= nextEnds+3*s.segment(l.Channel), SplitLate, l.Exchange, last, "the next is not listed")
}

// after is how long after a moment a piece starts.
func (s *splitter) after(p record.Piece, moment time.Time) time.Duration {
	scale := s.ch.Tracks[p.Track].Timescale
	return s.ch.Epoch.Add(time.Duration(p.From/scale*1e9 + p.From%scale*1e9/scale)).Sub(moment)
}

// startsAt reports whether a piece starts with a picture next to a moment, in the slowest rendition, or with the
// sound that is playing then. Cues' times are known to a millisecond.
func (s *splitter) startsAt(p record.Piece, moment time.Time) bool {
	var early, late time.Duration
	for i, t := range s.ch.Tracks {
		if t.Kind == "video" {
			late = max(late, t.FrameTime())
		} else if int32(i) == p.Track {
			early = t.FrameTime()
		}
	}
	after := s.after(p, moment)
	return -early-late-time.Millisecond <= after && after <= late+time.Millisecond
}

// mayStart reports whether a segment starts its slot, or at a splice, or at a keyframe that is later in a splice's slot.
func (s *splitter) mayStart(p record.Piece) bool {
	slot := s.slotOf(p, p.From)
	return p.From == s.ch.Tracks[p.Track].Cut(slot).Name || slices.ContainsFunc(s.splices, func(sp splice) bool {
		if sp.cue.Kind == record.FailedCue {
			return s.after(p, sp.cue.From) > 0 && s.after(p, sp.cue.To) < 2*record.CueNotice
		}
		return s.startsAt(p, sp.at) || s.after(p, sp.at) > 0 && s.ch.SlotAt(sp.at) == slot
	})
}

// cutAtSplices demands that, of two segments in a row, the second starts at any owed splice that is nearest to it, and has its tag or Period.
func (s *splitter) cutAtSplices(l record.SplitListing, before, p record.Piece) {
	end := p
	end.From = p.To
	for _, sp := range s.splices {
		here := s.startsAt(p, sp.at)
		within := s.after(p, sp.at) < 0 && s.after(end, sp.at) > 0
		if !here && !within || s.startsAt(before, sp.at) || s.startsAt(end, sp.at) || !s.cutOwed(l.Channel, sp) {
			continue
		}
		marked := strings.Contains(p.Cues, map[bool]string{true: "CUE-OUT:", false: "CUE-IN"}[sp.out()])
		if l.DASH {
			marked = p.Opens && (sp.out() && sameMoment(p.Break, sp.at.UnixMilli()) || !sp.out() && p.Break == 0)
		}
		s.check(here && marked, UncutBreak, l.Exchange, p, fmt.Sprintf("a splice is %v after its start", -s.after(p, sp.at)))
	}
}

// cutOwed reports whether a splice's cue was owed, and its slot has neither a gap nor a blackout.
func (s *splitter) cutOwed(channel int32, sp splice) bool {
	slot := s.ch.SlotAt(sp.at)
	hidden, _ := s.blackedOut(channel, slot)
	return sp.cue.Kind == record.Cue && !hidden && !s.anyGap(channel, slot) && s.cueOwed(channel, sp.cue)
}

func (s *splitter) body(b record.SplitBody) {
	p := b.Piece
	if b.Status != http.StatusOK {
		refusal := record.Body{Exchange: b.Exchange, Slot: s.slotOf(p, p.From)}
		s.check(s.mayRefuse(refusal), WrongPiece, b.Exchange, p, "listed, but not served")
		return
	}
	frame := s.cut(slotKey(b.Channel, p.Track, s.ch.First)).FrameTicks
	want := record.Shape{Start: p.From, Samples: (p.To - p.From) / frame, Shortest: frame, Longest: frame, Filler: b.Shape.Filler}
	s.check(b.Shape == want && b.Problem == "" && b.Sealed == s.ch.Protected, WrongPiece, b.Exchange, p, fmt.Sprintf("it is %+v, sealed %t", b.Shape, b.Sealed))
	id := fmt.Sprint(p.Track, "/", p.URI)
	s.hashes[id] = cmp.Or(s.hashes[id], b.Hash)
	s.check(s.hashes[id] == b.Hash, WrongPiece, b.Exchange, p, "it has two bodies")
	for _, share := range b.Shares {
		asked, confirmed := s.blackedOut(b.Channel, share.Slot)
		why := fmt.Sprintf("%+v", share)
		if confirmed {
			s.check(share.Same == 0, SplitLeak, b.Exchange, p, why)
		}
		s.check(share.Same == share.Samples || asked, WrongPiece, b.Exchange, p, why)
	}
}
