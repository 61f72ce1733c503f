package store

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/slots"
)

// A store proposes the slate of the newest cluster file that it or a peer has for the slot. Every part says
// what its sender's file plans, and no ballot has a value before two sites have spoken. So one store that
// has missed a file changes nothing.

// tellPlan adds to a part what this store's file plans for its slots.
func (t *track) tellPlan(part *wire.Part) {
	if ch := t.ch; t.IsLead() {
		part.To = min(part.To, ch.Cfg.NextChange(part.From))
		part.Plan = t.ownPlan(part.From)
	}
}

func (t *track) ownPlan(n timeline.Slot) wire.Plan {
	return wire.Plan{Edition: t.ch.s.cluster.Edition, Marks: t.ch.Cfg.MarksAt(int(t.Index), n) & outcome.SlateTurned}
}

// newer returns the plan of the later file.
func newer(a, b wire.Plan) wire.Plan {
	if b.Edition > a.Edition {
		return b
	}
	return a
}

// marksAt returns what this store's plan adds to slot n of an open range.
func (t *track) marksAt(r *slots.Range, n timeline.Slot) outcome.Marks {
	if !t.IsLead() {
		return outcome.Text.If(t.IsText())
	}
	return newer(t.ownPlan(n), r.Plan).Marks & outcome.SlateTurned // an older release adds a slate's format
}
