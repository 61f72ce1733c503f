package anchor

import (
	"cmp"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
)

// Join is what an encoder knows of where a time base meets the one before. With it the voters choose an anchor by which no picture
// is left out. It is zero after a jump in a feed that does not conceal, or where the other input stood ready. See journal/joining-time-bases.md.
type Join struct {
	// Free is the channel's time from which the time base before makes nothing. It lies within a slot while the encoder holds that open.
	Free time.Duration
	// Next is the presentation time of the first picture that is still to air.
	Next timeline.PTS
	// Replaced are the pushes between the two, oldest first. See replaced.go.
	Replaced []Replaced
	// After is the newest series by which the encoder has placed a push, or 0 if it knows of none.
	After uint64
}

// rounding covers a timestamp that its source rounded to a millisecond.
const rounding = time.Millisecond

func (j Join) isStated() bool { return j.Free > 0 }

// overlaps reports whether an anchor puts the next picture where others have been.
func (j Join) overlaps(a Anchor, s *Scene) bool {
	return a.Place(j.Next, s.Host)+rounding < j.Free && j.isStated()
}

// code leaves out the later fields if they are zero, unless others follow them.
func (j *Join) code(c *codec.Coder, isFollowed bool) {
	codec.Int(c, &j.Free)
	codeTimestamp(c, &j.Next)
	c.Check(j.Free >= 0, "a join's time is negative")
	if c.Later() && (c.Reading() || isFollowed || len(j.Replaced) > 0 || j.After != 0) {
		codeList(c, &j.Replaced, MaxReplaced, codeReplaced)
		codec.Uint(c, &j.After)
	}
}

// join returns the one that suits all the sites which state any.
func (all sightings) join() (j Join) {
	for _, word := range all {
		if !word.Join.isStated() {
			continue
		}
		if !j.isStated() || between(word.Join.Next, j.Next) > 0 {
			j.Next = word.Join.Next
		}
		// A site that has missed a push's anchor lists that push, which the others have aired.
		if cmp.Or(cmp.Compare(word.Join.After, j.After), len(word.Join.Replaced)-len(j.Replaced)) > 0 {
			j.Replaced, j.After = word.Join.Replaced, word.Join.After
		}
		j.Free = max(j.Free, word.Join.Free)
	}
	return j
}

// joined returns the anchor from the slot that has the join's next picture. It is moved later if that picture's place is taken.
func (v *Voter) joined(next *Decision, i Input, a Anchor, j Join, shown timeline.PTS, words sightings, s *Scene) Anchor {
	overlap := j.Free - a.Place(j.Next, s.Host) - rounding
	if overlap > 0 && v.mayMove(next, i, overlap, s) {
		step := max(s.coarseness(), frameOf(s.Channel))
		a.Offset = onGrid(advanced(a.Offset, (overlap/step+1)*step), shown, s)
	}
	a.From = s.slotAt(max(a.Place(j.Next, s.Host), j.Free) + rounding)
	if s.Channel.Feed.Conceal { // the encoders fill its segment's earlier parts
		a.From = max(s.Channel.SegmentStart(a.From), s.slotAt(j.Free+rounding))
	} else { // nor may one that has not slipped be about to
		a.From = max(a.From, s.slotFrom(words.onTime().that(Placed).reached()))
	}
	return a
}
