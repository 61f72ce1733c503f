package anchor

import (
	"slices"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
)

// An encoder asks for an anchor only for its newest time base. Its Join lists the pushes that were replaced before they had one, and
// the same decision joins each of those to the one before, where it came. Their series count up to the newest's, which tells them apart.

// MaxReplaced is how many a Join lists. The decision that places them keeps all their anchors, until the next series.
const MaxReplaced = 255

// MostReplaced returns how many an encoder may list. 9b6c3242 reads no more than its decisions have room for.
func MostReplaced(isAccounted bool) int {
	if isAccounted {
		return MaxReplaced
	}
	return MaxAnchors - 1
}

// Replaced is such a push.
type Replaced struct {
	Shown timeline.PTS // the presentation time of its first picture
	Came  timeline.PTS // that which the newest time base would have given that picture
	Lasts time.Duration
}

func codeReplaced(c *codec.Coder, push *Replaced) {
	codeTimestamp(c, &push.Shown)
	codeTimestamp(c, &push.Came)
	codec.Int(c, &push.Lasts)
	c.Check(0 < push.Lasts && push.Lasts <= WaitsFor, "a push has no length, or is too long")
}

// anchorReplaced adds the anchors of a join's pushes, but for any that would overlap another. The offset unmoved puts the newest time base where it came.
// It returns from when they make nothing.
func (v *Voter) anchorReplaced(next *Decision, i Input, newest Anchor, unmoved timeline.PTS, j Join, words sightings, s *Scene) (free time.Duration) {
	for n, push := range j.Replaced {
		own, came := Join{Free: j.Free, Next: push.Shown}, Anchor{Offset: unmoved}.Place(push.Came, s.Host)
		a := Anchor{Offset: onGrid(timeline.PTSOf(came)-push.Shown, push.Shown, s), Series: newest.Series - uint64(len(j.Replaced)-n)}
		a = v.joined(next, i, a, own, push.Shown, words, s)
		start := a.Place(push.Shown, s.Host)
		after := Join{Free: start + push.Lasts, Next: j.Next}
		if s.Channel.CopiesPictures() {
			after.Free = s.Channel.Segment.Times(s.segmentFrom(after.Free - rounding))
		}
		if own.overlaps(a, s) || after.overlaps(v.joined(next, i, newest, after, j.Next, words, s), s) {
			continue
		}
		j.Free = after.Free
		v.noteMove(next, a, start-came, s)
		next.appendAnchor(i, a)
	}
	return j.Free
}

// isForReplaced reports whether an anchor was proposed too soon to be the present time base's, so that it is that of a push which its join lists.
func (in *ownInput) isForReplaced(a Anchor) bool {
	return len(in.Join.Replaced) > 0 && decidedAt(a.Series) < in.cameAt+settleAfter/2
}

// airedElsewhere counts the oldest pushes of a list that a site which asks for the same anchor has aired. It does not list them, and a
// series has been decided since they came. The offset unmoved puts the newest time base where it came.
func (d *Decision) airedElsewhere(i Input, pushes []Replaced, unmoved timeline.PTS, asking sightings, s *Scene) (aired int) {
	listedByAll := len(pushes)
	for _, word := range asking {
		listedByAll = min(listedByAll, len(word.Join.Replaced))
	}
	for n, push := range pushes[:len(pushes)-listedByAll] {
		if came := (Anchor{Offset: unmoved}).Place(push.Came, s.Host); decidedAt(d.lastAnchor(i).Series) >= came+settleAfter/2 {
			aired = n + 1
		}
	}
	return aired
}

// noteMissed compares the site's list with those of its peers. They state theirs only until the next anchor.
func (v *Voter) noteMissed(i Input, s *Scene) {
	in := &v.inputs[i]
	if in.standing == Unplaced && in.isForReplaced(v.decision.lastAnchor(i)) {
		words := v.sightings(i, s)
		asking := slices.DeleteFunc(words.that(Unplaced), func(word Sighting) bool { return between(word.Fit, words[0].Fit).Abs() > settleAfter })
		in.missed = max(in.missed, v.decision.airedElsewhere(i, in.Join.Replaced, words[0].Fit, asking, s))
	}
	for _, p := range v.current(s) {
		if theirs := p.Inputs[i].Join; theirs.After > in.Join.After {
			in.missed = max(in.missed, len(in.Join.Replaced)-len(theirs.Replaced))
		}
	}
}

// ofReplaced returns the anchors that so many pushes before a series have been given with it.
func (d *Decision) ofReplaced(i Input, series uint64, pushes int) (anchors []Anchor) {
	for _, a := range d.Anchors[i] {
		if a.Series < series && series-a.Series <= uint64(pushes) {
			anchors = append(anchors, a)
		}
	}
	return anchors
}
