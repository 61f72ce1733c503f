package store

import (
	"cmp"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
)

// A store proposes the slate of the newest cluster file that it or a peer has for the slot. Every part says
// what its sender's file plans, and no ballot has a value before two sites have spoken. So one store that
// has missed a file changes nothing.

// tellPlan adds to a part what this store's file plans for its slots, and their slate's format.
func (t *track) tellPlan(part *wire.Part) {
	if ch := t.ch; t == ch.lead() {
		part.To = min(part.To, ch.cfg.NextChange(part.From))
		part.Plan = t.ownPlan(part.From)
	}
	part.Plan.Marks |= t.slateMarks(part.From)
}

func (t *track) ownPlan(n timeline.Slot) wire.Plan {
	return wire.Plan{Edition: t.ch.s.cluster.Edition, Marks: t.ch.cfg.MarksAt(int(t.index), n) & outcome.SlateTurned}
}

// newer returns the plan of the later file. A slate's format comes from no file, so it keeps the first that is named.
func newer(a, b wire.Plan) wire.Plan {
	format := cmp.Or(a.Marks&outcome.SlateFormat, b.Marks&outcome.SlateFormat)
	if b.Edition > a.Edition {
		a = b
	}
	a.Marks = a.Marks&^outcome.SlateFormat | format
	return a
}

// marksAt returns what this store proposes with slot n of an open range.
func (t *track) marksAt(r *openRange, n timeline.Slot) outcome.Marks {
	format := t.gapMarks(n, r.plan.Marks)
	if t != t.ch.lead() {
		return outcome.Text.If(t.isText()) | format
	}
	return newer(t.ownPlan(n), r.plan).Marks&^outcome.SlateFormat | format
}
