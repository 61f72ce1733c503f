package ingest

import (
	"slices"

	"lockstep/internal/media/timeline"
)

// An encoder that starts within a slot has no copy of its own to make, so its chunks are parked. They may finish the copy
// of another, if that ends just before one of their sync samples and has an equal init segment. For example, an encoder
// dies after 40 frames of sound, and its standby has been sending from frame 25. The standby's frames from 40 on finish the slot.
//
// Invariant: a copy takes another run's frames only if they make it complete at once. Until then its own run, which may
// only be slow, can still finish it.

// piece is a parked chunk's frames, from the one at an index on.
type piece struct {
	*parked
	maker maker
	first int
}

// position is where a copy stands: the frame that it needs next, by its decoding, and who brought the one before.
type position struct {
	decoded int64
	maker   maker
}

// splicer looks for the rest of one copy.
type splicer struct {
	chunks   []piece // whole ones, in the copy's slot and encoding
	deadEnds map[position]bool
}

// splice finishes one of a slot's copies from other runs' chunks, and returns it. It returns nil if it can finish none.
func (t *Track) splice(slot timeline.Slot, s *scratch) (*assembly, error) {
	for _, a := range slices.Backward(t.unfinished) {
		if a.ref.Slot != slot {
			continue
		}
		pieces := t.restOf(a)
		for _, p := range pieces {
			if err := p.addTo(a, s); err != nil {
				t.abandon(a)
				return nil, err
			}
		}
		if len(pieces) > 0 {
			return a, nil
		}
	}
	return nil, nil //nolint:nilnil // most slots have nothing to splice
}

// restOf returns the pieces that complete a copy, or none.
func (t *Track) restOf(a *assembly) []piece {
	if a.filled == 0 || a.filled < len(a.frames) || a.whole() {
		return nil
	}
	var s splicer
	for i := range t.parked {
		p := &t.parked[i]
		if p.slot == a.ref.Slot && p.encoding.digest == a.encoding.digest {
			s.chunks = append(s.chunks, piece{parked: p, maker: t.makerOf(p)})
		}
	}
	if !slices.ContainsFunc(s.chunks, func(p piece) bool { return p.maker != maker{run: a.run} }) {
		return nil
	}
	s.deadEnds = map[position]bool{}
	// No chunk has the zero maker, so the first piece starts with a sync sample.
	pieces, _ := s.search(position{decoded: a.frames[a.filled-1].decoded + 1}, int(a.wanted)-a.filled)
	if !a.presentsInTurn(pieces) {
		return nil
	}
	return pieces
}

// search returns pieces that have exactly so many frames from a position on.
func (s *splicer) search(from position, frames int) (pieces []piece, found bool) {
	if frames <= 0 || s.deadEnds[from] {
		return nil, frames == 0
	}
	for _, p := range s.chunks {
		first := int(from.decoded - p.frames[0].decoded) // a chunk's frames are decoded one after another
		if first < 0 || first >= len(p.frames) || p.maker != from.maker && !p.frames[first].sync {
			continue
		}
		taken := len(p.frames) - first
		rest, found := s.search(position{from.decoded + int64(taken), p.maker}, frames-taken)
		if found {
			return slices.Insert(rest, 0, piece{p.parked, p.maker, first}), true
		}
	}
	s.deadEnds[from] = true
	return nil, false
}

// presentsInTurn reports whether a copy with those pieces presents each frame once, and all that precedes a change of
// run before the sync sample there. A picture that is presented before its keyframe may refer to the other run's.
func (a *assembly) presentsInTurn(pieces []piece) bool {
	var shown []int64
	for _, f := range a.frames {
		shown = append(shown, f.shown)
	}
	var before maker
	for _, p := range pieces {
		if p.maker != before && p.frames[p.first].shown != slices.Max(shown)+1 {
			return false
		}
		for _, f := range p.frames[p.first:] {
			shown = append(shown, f.shown)
		}
		before = p.maker
	}
	return sortsUnbroken(shown)
}

func (p piece) addTo(a *assembly, s *scratch) error {
	skipped := 0
	for _, f := range p.frames[:p.first] {
		skipped += int(f.size)
	}
	a.evidence = merged(a.evidence, p.evidence)
	c := a.cursorAt(&chunk{frames: p.frames[p.first:]}, a.filled)
	_, err := c.write(p.data[skipped:], p.events, s)
	return err
}
