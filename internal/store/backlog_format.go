package store

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/presentation"
)

// After a pause, live slots are decided before the backlog, so the media before a slate may be a copy that is still undecided.
// A store has accepted and saved that copy, and it is published unless it is lost or another site has a copy too.
// Its format never enters the record, so it counts only for as long as its slot is undecided.

// afterBacklog returns the format of a slate in slot n, given the one that the record has for it. They differ if the last
// media before n is undecided, is later than any declaration, and has all its known copies in one other format.
func (t *track) afterBacklog(n timeline.Slot, recorded presentation.Format) presentation.Format {
	if !t.ch.cfg.External || !t.ch.cfg.EverSlate() {
		return recorded
	}
	ranges := t.open.Within(max(recorded.From, t.ch.cfg.FormatSince(int(t.index), n)), n)
	for i := len(ranges) - 1; i >= 0; i-- {
		f, hasCopy, agreed := t.formatOfCopies(&ranges[i])
		if !hasCopy {
			continue
		}
		if !agreed || f.Alike(recorded) || t.hasDecidedMedia(ranges[i].From, n) {
			return recorded
		}
		return f
	}
	return recorded
}

// formatOfCopies returns the format of a slot's own and offered copies. agreed is false if they differ, or one cannot be told.
func (t *track) formatOfCopies(sp *openSpan) (first presentation.Format, hasCopy, agreed bool) {
	copies := [outcome.Sites + 1]outcome.Value{outcome.Sites: sp.Val.ownValue}
	for site := range sp.Val.Records {
		copies[site] = sp.Val.Records[site].Offer.Value
	}
	for _, v := range copies {
		if v.IsGap() {
			continue
		}
		f, known := t.formatOfCopy(v)
		if !known || hasCopy && !f.Alike(first) {
			return first, true, false
		}
		if !hasCopy {
			first, hasCopy = f, true
		}
	}
	return first, hasCopy, true
}

// formatOfCopy returns a copy's format, if a gap can name it: this store must have that very init segment to give its peers.
func (t *track) formatOfCopy(v outcome.Value) (presentation.Format, bool) {
	init := t.inits.find(v.Init)
	if init == nil {
		return presentation.Format{}, false
	}
	f, cached := t.formats.copies[v.Init]
	if !cached {
		var err error
		f, err = presentation.NewFormat(t.ch.cfg, int(t.index), 0, presentation.Published, init)
		if err != nil {
			return f, false
		}
		if t.formats.copies == nil || len(t.formats.copies) >= spareInits {
			t.formats.copies = map[outcome.Digest]presentation.Format{}
		}
		t.formats.copies[v.Init] = f
	}
	return f, f.Digest == v.Init
}

func (t *track) hasDecidedMedia(from, to timeline.Slot) bool {
	for _, decided := range slices.Backward(t.ledger.Within(from, to)) {
		if !decided.Val.IsGap() {
			return true
		}
	}
	return false
}
