package formats

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/slots"
)

// After a pause, live slots are decided before the backlog, so the media before a slate may be a copy that is still undecided.
// A store has accepted and saved that copy, and it is published unless it is lost or another site has a copy too.
// Its format never enters the record, so it counts only for as long as its slot is undecided.

// afterBacklog returns the format of a slate in slot n, given the one that the record has for it. They differ if the last
// media before n is undecided, is later than any declaration, and has all its known copies in one other format.
func (t *Track) afterBacklog(n timeline.Slot, recorded presentation.Format) presentation.Format {
	if !t.slateFollowsMedia() {
		return recorded
	}
	last, inits := t.lastUndecidedMedia(max(recorded.From, t.ch.Cfg.FormatSince(int(t.Index), n)), n)
	if len(inits) == 0 || t.hasDecidedMedia(last, n) {
		return recorded
	}
	first, _ := t.formatOfCopy(inits[0])
	for _, init := range inits {
		f, known := t.formatOfCopy(init)
		if !known || !f.Alike(first) || f.Alike(recorded) {
			return recorded
		}
	}
	return first
}

func (t *Track) slateFollowsMedia() bool { return t.ch.Cfg.External && t.ch.Cfg.EverSlate() }

// lastUndecidedMedia returns the last undecided slot of [from, to) that is known to have copies, and their init segments.
func (t *Track) lastUndecidedMedia(from, to timeline.Slot) (last timeline.Slot, inits []outcome.Digest) {
	note := func(n timeline.Slot, init outcome.Digest) {
		if len(inits) == 0 || n > last {
			last, inits = n, inits[:0]
		}
		if n == last {
			inits = append(inits, init)
		}
	}
	for sp := range t.Backward(from, to) {
		if len(inits) > 0 {
			break
		}
		for site := range sp.Val.Records {
			if offer := sp.Val.Records[site].Offer.Value; !offer.IsGap() {
				note(sp.From, offer.Init)
			}
		}
		if !sp.Val.OwnValue().IsGap() {
			note(sp.From, sp.Val.OwnValue().Init)
		}
	}
	for _, named := range t.formats.peers {
		if !named.Init.IsZero() && from <= named.Slot && named.Slot < to && t.Peek(named.Slot) != nil {
			note(named.Slot, named.Init)
		}
	}
	return last, inits
}

// lastCopyBefore returns what this store tells its peers of its own copies when slot n may become a slate.
func (t *Track) lastCopyBefore(n timeline.Slot) wire.LastCopy {
	if !t.slateFollowsMedia() {
		return wire.LastCopy{}
	}
	for sp := range t.Backward(slots.BeforeAll, n) {
		if own := sp.Val.OwnValue(); !own.IsGap() {
			return wire.LastCopy{Slot: sp.From, Init: own.Init}
		}
	}
	return wire.LastCopy{}
}

// hearLastCopy notes a peer's, and reports whether this store has its init segment.
func (t *Track) hearLastCopy(p *health.Peer, named wire.LastCopy) bool {
	if named.Init.IsZero() {
		return true
	}
	if known := &t.formats.peers[p.Site]; named.Slot >= known.Slot {
		*known = named
	}
	return t.HoldNamed(p, outcome.NamesOf(named.Init, outcome.Digest{}))
}

// formatOfCopy returns a copy's format or else none, and reports whether a gap can name it: this store must have that very init segment to give its peers.
func (t *Track) formatOfCopy(d outcome.Digest) (presentation.Format, bool) {
	init := t.Init(d)
	if init == nil {
		return presentation.Format{}, false
	}
	known := t.formats.copies
	if i := slices.IndexFunc(known, func(f formatOfInit) bool { return f.init == d }); i >= 0 {
		return known[i].Format, known[i].Digest == d
	}
	f, err := presentation.NewFormat(t.ch.Cfg, int(t.Index), 0, presentation.Published, init)
	if err != nil {
		return presentation.Format{}, false
	}
	t.formats.copies = append(known[max(len(known)+1-slots.SpareInits, 0):], formatOfInit{d, f})
	return f, f.Digest == d
}

type formatOfInit struct {
	init outcome.Digest
	presentation.Format
}

func (t *Track) hasDecidedMedia(from, to timeline.Slot) bool {
	for _, decided := range slices.Backward(t.Ledger().Within(from, to)) {
		if !decided.Val.IsGap() {
			return true
		}
	}
	return false
}
