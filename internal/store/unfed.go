package store

import (
	"cmp"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
)

// A store keeps no outcomes from before its membership, so it cannot tell whether a track has had media. Its peers say so,
// ahead of each part. They say only what outcomes prove, so their word never goes out of date, and may be passed on.

// unfedSpan is a track's opening gaps.
type unfedSpan struct {
	below  timeline.Slot // every slot below is decided, and none with media
	format uint8         // that the last of them names, or 0
}

// knownUnfed returns the opening gaps, as far as this store has their outcomes or a peer's word.
// The track must have had no media below the low watermark.
func (t *track) knownUnfed() unfedSpan {
	u := &t.prefix
	u.below = max(u.below, t.ch.lowWatermark.Below)
	for e := t.ledger.At(u.below); e != nil && e.Val.IsGap(); e = t.ledger.At(u.below) {
		if u.below = e.To; e.Val.Marks.Has(outcome.Unfed) {
			u.format = e.Val.Marks.Slate()
		}
	}
	return *u
}

// tellUnfed goes ahead of a part from slot n on, once the channel has changed a store.
func (t *track) tellUnfed(p *peer, n timeline.Slot) {
	if ch := t.ch; ch.cfg.External && !t.isText() && ch.membershipAt(n).voterSet != 0 && t.hasNoMediaBefore(n) {
		u := t.knownUnfed()
		ch.tell(p, &wire.Unfed{Track: t.index, Below: u.below, Format: u.format})
	}
}

func (t *track) hearUnfed(m *wire.Unfed) {
	if m.Below > t.prefix.below {
		t.prefix = unfedSpan{m.Below, cmp.Or(m.Format, t.prefix.format)}
	}
}
