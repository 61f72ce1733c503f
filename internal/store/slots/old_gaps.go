package slots

import (
	"slices"

	"lockstep/internal/base/codec"
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/fields"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
)

// Outcomes go with the low watermark, but a gap's media may turn up at any time: a site that was away may have the only copy.
// So a track remembers which slots were gaps, and tells a peer before it tells it of the watermark.

// OldGapsRecord holds those of one track. The number is a released format.
const OldGapsRecord uint8 = 53

// MaxOldGaps is how many runs of them a track remembers. The oldest give way.
const MaxOldGaps = 512

// NoteOldGaps adds slots that are known to be gaps.
func (t *Track) NoteOldGaps(gaps span.Set[timeline.Slot]) {
	if len(gaps) == 0 {
		return
	}
	all := t.oldGaps.Union(gaps)
	if all = all[max(0, len(all)-2*MaxOldGaps):]; !slices.Equal(all, t.oldGaps) {
		t.oldGaps = all
		t.Channel.Commits.Records = t.appendOldGaps(t.Channel.Commits.Records)
	}
}

// RememberGaps notes the ledger's gaps in [from, to), which the low watermark is passing.
func (t *Track) RememberGaps(from, to timeline.Slot) {
	if t.Channel.Cfg != nil {
		t.NoteOldGaps(t.GapsWithin(from, to))
	}
}

// GapsWithin returns the slots of [from, to) that are known to be gaps, by the ledger or from before it.
func (t *Track) GapsWithin(from, to timeline.Slot) span.Set[timeline.Slot] {
	var decided span.Set[timeline.Slot]
	for _, e := range t.ledger.Within(from, to) {
		switch last := len(decided) - 1; {
		case !e.Val.IsMissing():
		case last >= 0 && decided[last] == e.From:
			decided[last] = e.To
		default:
			decided = append(decided, e.From, e.To)
		}
	}
	return decided.Union(t.oldGaps).Intersect(span.Range(from, to))
}

// OldGaps returns those that the track remembers, but for any that are taken down.
func (t *Track) OldGaps() span.Set[timeline.Slot] { return t.oldGaps.Minus(t.Channel.TakenDown) }

// NoteUnknown is told of the slots [from, to) before the low watermark passes them on a word that does not say which were gaps: the archives',
// or that of a peer which never knew. The store may not have had their outcomes, as when they were another store's. It needs outcome.Accounted.
func (t *Track) NoteUnknown(from, to timeline.Slot) {
	cfg := t.Channel.Cfg
	if to > t.unknownBelow && t.LacksOutcome(max(from, cfg.First), min(to, cfg.End)) {
		t.unknownBelow = to
		t.Channel.Commits.Records = t.appendOldGaps(t.Channel.Commits.Records)
	}
}

// GapsKnownFrom returns the slot below which the track may have forgotten gaps, or never have known of them.
func (t *Track) GapsKnownFrom() timeline.Slot {
	if len(t.oldGaps) < 2*MaxOldGaps {
		return t.unknownBelow
	}
	return max(t.oldGaps[0], t.unknownBelow)
}

// TellOldGaps must come before any message that gives a store the low watermark.
func (ch *Channel) TellOldGaps(p *health.Peer) {
	for _, t := range ch.Tracks {
		if t.hasOldGaps() && p != nil && p.IsStore {
			ch.Tell(p, &wire.OldGaps{Track: t.Index, Slots: t.oldGaps, UnknownBelow: t.unknownBelow})
		}
	}
}

// FirstUndecidedCopy returns the first slot of [from, to) that has a copy here and no outcome, or else to.
func (ch *Channel) FirstUndecidedCopy(from, to timeline.Slot) timeline.Slot {
	for _, t := range ch.Tracks {
		for sp := range t.Ranges(from, to) {
			if sp.Val.HasCopy() {
				to = min(to, sp.From)
				break
			}
		}
	}
	return to
}

// hasOldGaps reports whether any slot that the low watermark has passed was a gap, or may have been.
func (t *Track) hasOldGaps() bool { return len(t.oldGaps) > 0 || t.unknownBelow != 0 }

func (t *Track) appendOldGaps(b []byte) []byte {
	if !t.hasOldGaps() {
		return b
	}
	return t.AppendRecord(b, OldGapsRecord, t.codeOldGaps)
}

func (t *Track) codeOldGaps(c *codec.Coder) {
	fields.Slots(c, &t.oldGaps)
	if t.unknownBelow != 0 && !c.Reading() || c.Reading() && c.More() {
		codec.Int(c, &t.unknownBelow)
	}
}
