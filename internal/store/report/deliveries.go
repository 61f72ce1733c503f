package report

import (
	"lockstep/internal/base/span"
	"lockstep/internal/store/evidence"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
	"lockstep/internal/store/supply"
)

// Deliveries returns how well the site's encoder has lately delivered all the tracks, given the channel's spells.
func (ch *Channel) Deliveries(spells []evidence.Spell) (all supply.Record) {
	for _, t := range ch.Tracks {
		if !t.IsText() {
			all = all.With(ch.withoutGaps(t, ch.supply.Of(t).Record()))
		}
	}
	for _, s := range spells {
		if s.Kind == evidence.Lost {
			all = all.With(supply.Record{Flawed: span.Range(s.From, s.To)})
		}
	}
	return all.From(ch.SlotAt(ch.Now() - policy.RecordSpan))
}

// withoutGaps leaves out the slots for which no other site made up. Their records need not show that they lacked those too:
// a store that has restarted has forgotten it, and one of an earlier release keeps none.
func (ch *Channel) withoutGaps(t *slots.Track, r supply.Record) supply.Record {
	if len(r.Flawed) == 0 || int(t.Index) >= len(ch.gaps) {
		return r
	}
	for _, run := range ch.gaps[t.Index] {
		r.Flawed = r.Flawed.Minus(span.Range(run.From, run.To))
	}
	return r
}
