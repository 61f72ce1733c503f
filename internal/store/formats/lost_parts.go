package formats

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/presentation"
)

// besideParts returns the format of the lost parts [from, to), given the one that the record has for them.
//
// If they open a segment, HLS lists all of its parts under the init segment that they name. So they take the format of that
// segment's next media, and isNext says so. Where the format stays they name the very init segment that came last, so that the map stays too.
func (t *Track) besideParts(from, to timeline.Slot, f presentation.Format) (_ presentation.Format, isNext bool) {
	cfg := t.ch.Cfg
	if !cfg.HasParts() {
		return f, false
	}
	if last, known := t.formatOfCopy(t.publishedInitBefore(from)); known && last.Alike(f) {
		f = last
	}
	opening := cfg.SegmentStart(to - 1)
	if opening < from {
		return f, false
	}
	next, known := t.formatOfCopy(t.initWithin(to, opening+cfg.Slots(1)))
	if known && (!next.Alike(f) || !t.isFedBy(from)) {
		return next, true
	}
	return f, false
}

// initWithin names the init segment of the first decided media in [from, to), or else that of a copy.
func (t *Track) initWithin(from, to timeline.Slot) outcome.Digest {
	if from >= to {
		return outcome.Digest{}
	}
	for _, decided := range t.Ledger().Within(from, to) {
		if !decided.Val.IsGap() {
			return decided.Val.Init
		}
	}
	if _, inits := t.lastUndecidedMedia(from, to); len(inits) > 0 {
		return inits[0]
	}
	return outcome.Digest{}
}
