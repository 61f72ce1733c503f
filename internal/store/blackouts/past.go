package blackouts

import (
	"cmp"
	"slices"

	"lockstep/internal/base/codec"
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/fields"
	"lockstep/internal/protocol/presentation"
)

// Outcomes go with the low watermark, but the control log may be unable to ask for an account until long after.
// So a store remembers where the blackouts below the watermark ended.

// PastRecord is the kind of record that has those. The number is a released format.
const PastRecord uint8 = 58

// maxPast is how many blackouts a channel remembers, and how many runs of missed slots. The oldest give way. A log that cannot
// ask cannot book either, so it leaves room for all that were in the plan, and all that had been taken out of it.
const maxPast = 2 * config.MaxBlackouts

// past changes only when the watermark passes a blackout, or slots that the store has missed.
type past struct {
	known     span.Set[timeline.Slot] // it ends with config.Forever, and counts only below the watermark; empty until that first rises
	blackouts []config.Blackout       // as in an Account, by their ends
}

// Remember is called before the low watermark passes the slots [from, to).
func (ch *Channel) Remember(from, to timeline.Slot) {
	if !ch.Cluster.Gate.Writes(outcome.Recorded) {
		return
	}
	a := presentation.Account{Blackouts: slices.Clone(ch.past.blackouts)}
	if ch.Cfg != nil {
		ch.addLedger(&a, from, to)
	}
	known := ch.past.known
	if len(known) == 0 {
		known = span.Range(from, config.Forever)
	}
	known = known.Minus(span.Range(from, to).Minus(a.Decided))
	slices.SortStableFunc(a.Blackouts, func(a, b config.Blackout) int { return cmp.Compare(a.To, b.To) })
	if extra := len(a.Blackouts) - maxPast; extra > 0 {
		known, a.Blackouts = known.Minus(span.Range(0, a.Blackouts[extra-1].To)), a.Blackouts[extra:]
	}
	known = known[max(0, len(known)-2*maxPast):]
	if !slices.Equal(known, ch.past.known) || !slices.EqualFunc(a.Blackouts, ch.past.blackouts, config.Blackout.Equal) {
		ch.past = past{known, a.Blackouts}
		ch.Commits.Records = ch.AppendPast(ch.Commits.Records)
	}
}

// addPast adds what is remembered from a slot on.
func (ch *Channel) addPast(a *presentation.Account, from timeline.Slot) {
	a.Remembered = ch.past.known.Intersect(span.Range(from, ch.LowWatermark.Below))
	for _, b := range ch.past.blackouts {
		if b.To > from {
			a.NoteBlackout(b, b.To)
		}
	}
}

// AppendPast adds a PastRecord, if there is anything to remember.
func (ch *Channel) AppendPast(b []byte) []byte {
	if len(ch.past.known) == 0 {
		return b
	}
	return ch.AppendRecord(b, PastRecord, ch.CodePast)
}

// CodePast writes or reads a PastRecord.
func (ch *Channel) CodePast(c *codec.Coder) {
	fields.Slots(c, &ch.past.known)
	codec.Slice(c, &ch.past.blackouts, maxPast, presentation.CodeBlackout)
}
