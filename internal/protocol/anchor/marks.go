package anchor

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

// Timing alone cannot tell a site whose path has become quicker or slower from one whose timestamps were moved, and
// the same anchor is right for the first and wrong for the second. So sites compare the timestamps of the same pictures.

const (
	// One picture in markOneIn is marked. Its own bytes say which, so every site marks the same ones.
	markOneIn = 8
	// MaxMarks is how many are sent at once. That is over a second's worth at 60 Hz, so each message overlaps the last.
	MaxMarks = 16
	// keptMarks covers maxDelay at that rate.
	keptMarks = 128
	// provingMarks is how many in a row must have other timestamps. A still or a loop can make it so for a few.
	provingMarks = 6
	// sameStamp allows for timestamps that were rounded on their way.
	sameStamp = 8 * time.Millisecond
)

// Mark is a digest of a picture's coded bytes, and its presentation time.
type Mark struct {
	Digest uint32
	Shown  timeline.PTS
}

// Marks are consecutive ones of one time base, oldest first.
type Marks []Mark

// Mark takes the bytes of the picture that Picture has just had.
func (f *Follower) Mark(input Input, coded []byte) {
	in, digest := &f.inputs[input], xxh3.Hash(coded)
	if digest%markOneIn == 0 {
		in.base.marks = newest(append(in.base.marks, Mark{uint32(digest >> 32), in.base.shown}), MaxMarks)
	}
}

// extended returns the marks followed by newer ones. If some may be missing between the two, it returns only the newer.
func (all Marks) extended(newer Marks) Marks {
	if len(newer) == 0 {
		return nil
	}
	return newest(slices.Concat(all[:max(slices.Index(all, newer[0]), 0)], newer), keptMarks)
}

// stamping is how two sites' timestamps compare. A higher one outweighs a lower.
type stamping uint8

const (
	notCompared stamping = iota // they have no picture in common that tells
	mayDiffer
	differs
	stampedAlike
)

// compare finds other timestamps only if each site's newest pictures are the other's. One way round is no proof:
// a site whose programme repeats has the old pictures of one that has since gone black.
func (all Marks) compare(theirs Marks) stamping {
	verdict := all.seekIn(theirs)
	if verdict == differs && theirs.seekIn(all) != differs {
		return mayDiffer
	}
	return verdict
}

// seekIn goes by the newest of these pictures that the other site has had too.
func (all Marks) seekIn(theirs Marks) (verdict stamping) {
	moved := 0
	for _, own := range slices.Backward(all) {
		if len(theirs) == 0 || between(theirs[0].Shown, own.Shown) < 0 || between(own.Shown, theirs[len(theirs)-1].Shown) < 0 {
			continue // they may have had this very picture at this time too
		}
		alike, elsewhere := theirs.find(own)
		switch {
		case alike && moved > 0:
			return verdict
		case alike && !elsewhere:
			return stampedAlike
		case elsewhere && !alike && !all.sharedBefore(theirs, own):
			if moved, verdict = moved+1, mayDiffer; moved == provingMarks {
				return differs
			}
		}
	}
	return verdict
}

// sharedBefore reports whether both sites have had a picture's bytes at one time. It then merely repeats, and they may have had something else since.
func (all Marks) sharedBefore(theirs Marks, picture Mark) bool {
	return slices.ContainsFunc(all, func(m Mark) (alike bool) {
		if m.Digest == picture.Digest {
			alike, _ = theirs.find(m)
		}
		return alike
	})
}

// find reports whether a picture is among the marks at its own time, and at any other.
func (all Marks) find(picture Mark) (alike, elsewhere bool) {
	for _, m := range all {
		if m.Digest == picture.Digest {
			near := between(m.Shown, picture.Shown).Abs() <= sameStamp
			alike, elsewhere = alike || near, elsewhere || !near
		}
	}
	return alike, elsewhere
}

// compareStamps returns the weightiest verdict of the peers that are placed, and how many of them differ.
func (v *Voter) compareStamps(i Input, s *Scene) (verdict stamping, differing int) {
	for _, p := range v.current(s) {
		if p.Version != v.version || p.Inputs[i].Standing != Placed {
			continue
		}
		theirs := v.inputs[i].marks.compare(p.marks[i])
		if verdict = max(verdict, theirs); theirs == differs {
			differing++
		}
	}
	return verdict, differing
}

// sharesPicturesWith reports whether a site that a series places has had this time base's pictures, with the same timestamps.
func (v *Voter) sharesPicturesWith(i Input, series uint64, s *Scene) bool {
	return slices.ContainsFunc(v.current(s), func(p *peer) bool {
		return p.Inputs[i].Standing == Placed && p.Inputs[i].Series == series && v.inputs[i].marks.compare(p.marks[i]) == stampedAlike
	})
}

func (all *Marks) code(c *codec.Coder) {
	codeList(c, all, MaxMarks, func(c *codec.Coder, m *Mark) {
		codec.Uint(c, &m.Digest)
		codeTimestamp(c, &m.Shown)
	})
}
