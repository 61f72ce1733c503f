package cue

import (
	"slices"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/outcome"
)

// After a long pause, the segment before the first live window is decided only on the lead track, and so no packager has its row.
// The slot that opens that window is proposed later, and repeats what the window's first tags need of it. That follows the slot's own breaks.

// WithLeadIn adds to a slot's cues those breaks of a lead-in that are running when it ends, if there is room.
func WithLeadIn(own, leadIn outcome.Cues, ends time.Duration) outcome.Cues {
	var c codec.Coder
	breaks := Unpack(own)
	running := slices.DeleteFunc(Unpack(leadIn), func(b Break) bool { return !b.runsAt(ends) })
	codeBreaks(&c, &breaks)
	if codeBreaks(&c, &running); len(c.Buf) > outcome.MaxCues {
		return own
	}
	return outcome.CuesOf(string(c.Buf))
}

// LeadIn returns what WithLeadIn added, and false if it added nothing.
func LeadIn(cues outcome.Cues) (outcome.Cues, bool) {
	var breaks, running []Break
	c := codec.Reader([]byte(cues.Coded()))
	codeBreaks(c, &breaks)
	if codeBreaks(c, &running); c.Err() != nil {
		return outcome.Cues{}, false
	}
	return Pack(running), true
}
