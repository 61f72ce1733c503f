package slots

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
)

// A store proposes the slate of the newest cluster file that it or a peer has for the slot. Every part says
// what its sender's file plans, and no ballot has a value before two sites have spoken. So one store that
// has missed a file changes nothing.

// TellPlan adds to a part what this store's file plans for its slots.
func (t *Track) TellPlan(part *wire.Part) {
	if ch := t.Channel; t.IsLead() {
		part.To = min(part.To, ch.Cfg.NextChange(part.From))
		part.Plan = t.ownPlan(part.From)
	}
}

func (t *Track) ownPlan(n timeline.Slot) wire.Plan {
	return wire.Plan{Edition: t.Channel.Cluster.Edition, Marks: t.Channel.Cfg.MarksAt(int(t.Index), n) & outcome.SlateTurned}
}

// HearPlan takes what a peer's part says of its plan.
func (r *Range) HearPlan(theirs wire.Plan) { r.plan = newer(r.plan, theirs) }

// newer returns the plan of the later file.
func newer(a, b wire.Plan) wire.Plan {
	if b.Edition > a.Edition {
		return b
	}
	return a
}

// MarksAt returns what this store's plan adds to slot n of an open range.
func (t *Track) MarksAt(r *Range, n timeline.Slot) outcome.Marks {
	if !t.IsLead() {
		return outcome.Text.If(t.IsText())
	}
	return newer(t.ownPlan(n), r.plan).Marks & outcome.SlateTurned // an older release adds a slate's format
}
