package judge

import (
	"net/http"
	"time"
)

// An output that splits moves a boundary back onto each splice. In HLS the two segments there are cut, and are no site's copy. Each must
// end in its own slot, start where the one before ends, and have just those frames. An MPD's pieces are joined again as it is parsed.

// SplitLookBack is how many segments of its window such a playlist may leave out, and how many of a recording's first may start elsewhere than live.
const SplitLookBack = 2

// IsCut reports whether the entry is a segment that starts or ends at a splice.
func (e Entry) IsCut() bool { return e.Until != 0 }

// boundsOf returns what an entry and its body must be, given the ends that its name has.
func (t *track) boundsOf(e Entry, slot int64) Bounds {
	want := t.grid.Bounds(slot)
	if !e.IsCut() {
		return want
	}
	nanos := func(ticks int64) int64 { return ticks * 1e9 / t.timescale }
	want.Date += nanos(e.Name - want.Name)
	want.Name, want.Frames, want.Length = e.Name, (e.Until-e.Name)/t.grid.frameTicks(), time.Duration(nanos(e.Until-e.Name))
	return want
}

// judgeCuts checks that no frame is lost or repeated at a splice.
func (t *track) judgeCuts() {
	for slot, e := range t.entries {
		before, known := t.entries[slot-1]
		if !e.IsCut() && !before.IsCut() {
			continue
		}
		reached := t.grid.Name(slot)
		if before.IsCut() {
			reached = before.Until
		}
		switch {
		case !t.channel.Split:
			t.blame(WrongLength, slot, "cut, though the output does not split")
		case known && e.Name != reached:
			t.blame(WrongLength, slot, "it starts at %d, and the segment before ends at %d", e.Name, reached)
		case e.IsCut() && (e.Name < t.grid.Name(slot-1) || e.Until < t.grid.Name(slot) || e.Until > t.grid.Name(slot+1)):
			t.blame(WrongLength, slot, "it runs from %d to %d, outside its slot and the one before", e.Name, e.Until)
		}
	}
}

// isGap reports whether a slot is a gap or has the slate. Of a segment that is cut, only a body tells.
func (t *track) isGap(slot int64) (gap, known bool) {
	if e := t.entries[slot]; !e.IsCut() {
		return e.Gap, true
	}
	for _, r := range t.reads[slot] {
		if !r.Copy && r.Status == http.StatusOK {
			return r.Shape.Filler, true
		}
	}
	return false, false
}
