package store

import (
	"lockstep/internal/cluster/outcome"
	"lockstep/internal/cluster/wire"
	"lockstep/internal/media/timeline"
)

// A store proposes the slate of the newest cluster file that it or a peer has for the slot. Every part says
// what its sender's file plans, and no ballot has a value before two sites have spoken. So one store that
// has missed a file changes nothing.

// tellPlan adds to a part what this store's file plans for its slots.
func (t *track) tellPlan(part *wire.Part) {
	if ch := t.ch; t == ch.lead() {
		part.To = min(part.To, ch.cfg.NextChange(part.From))
		part.Plan = t.ownPlan(part.From)
	}
}

func (t *track) ownPlan(n timeline.Slot) wire.Plan {
	return wire.Plan{Edition: t.ch.s.cluster.Edition, Marks: t.ch.cfg.MarksAt(int(t.index), n) & outcome.SlateTurned}
}

func newer(a, b wire.Plan) wire.Plan {
	if b.Edition > a.Edition {
		return b
	}
	return a
}

// marksAt returns what this store proposes with slot n of an open range.
func (t *track) marksAt(r *openRange, n timeline.Slot) outcome.Marks {
	if t != t.ch.lead() {
		return outcome.Text.If(t.isText()) | t.slateMarks(n)
	}
	return newer(t.ownPlan(n), r.plan).Marks | t.slateMarks(n)
}
