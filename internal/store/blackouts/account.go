package blackouts

import (
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
	"lockstep/internal/protocol/presentation"
)

// adoption is how the store came by its present blackouts. It is not kept on disk: after a restart the store counts as having
// only just heard of them.
type adoption struct {
	boundBelow timeline.Slot // below this, it may have bound itself by others
	saved      bool
}

// Account says what the lead track's outcomes have, from a slot on. voterSet and stays are as in Report.
func (ch *Channel) Account(from timeline.Slot, voterSet uint64, stays bool) (a presentation.Account) {
	if ch.adopted == nil {
		ch.adopted = &adoption{ch.BoundBelow(), true}
	}
	if stays && ch.adopted.saved {
		a.Edition, a.VoterSet, a.BoundBelow = ch.Blackouts.Edition, voterSet, ch.adopted.boundBelow
	}
	ch.addPast(&a, from)
	ch.addLedger(&a, from, config.Forever)
	return a
}

// addLedger adds the outcomes of [from, to) that the store has.
func (ch *Channel) addLedger(a *presentation.Account, from, to timeline.Slot) {
	lead, last := ch.Lead(), &ch.lastRead
	for _, decided := range lead.Ledger().Within(from, to) {
		if named := decided.Val.Names.Record(); named != last.record {
			r, err := presentation.Decode(lead.Init(named))
			if err != nil && !named.IsZero() {
				continue // it is on its way
			}
			if *last = (readRecord{record: named}); err == nil {
				last.hidden = r.Blackouts
			}
		}
		a.Decided = a.Decided.Union(span.Range(decided.From, decided.To))
		for _, b := range last.hidden {
			a.NoteBlackout(b, decided.To)
		}
		for _, b := range cue.Unpack(decided.Val.Cues) {
			a.NoteBreak(presentation.ListedBreak{Event: b.Event, Opens: b.Opens, Closes: b.Closes})
		}
	}
}

// readRecord is the blackouts of a presentation record. Many slots name the same one, and it is dear to decode.
type readRecord struct {
	record outcome.Digest
	hidden []config.Blackout
}
