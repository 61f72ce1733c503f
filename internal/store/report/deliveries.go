package report

import (
	"lockstep/internal/base/span"
	"lockstep/internal/store/evidence"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/supply"
)

// Deliveries returns how well the site's encoder has lately delivered all the tracks, given the channel's spells.
func (ch *Channel) Deliveries(spells []evidence.Spell) (all supply.Record) {
	for _, t := range ch.Tracks {
		if !t.IsText() {
			all = all.With(ch.supply.Of(t).Record())
		}
	}
	for _, s := range spells {
		if s.Kind == evidence.Lost {
			all = all.With(supply.Record{Flawed: span.Range(s.From, s.To)})
		}
	}
	return all.From(ch.SlotAt(ch.Now() - policy.RecordSpan))
}
