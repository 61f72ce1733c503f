package store

import (
	"cmp"
	"slices"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/slate"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Encoders may change a track's codec or layout, and its slate must follow. Regions cannot work that out alike, since the
// slots before a gap may be undecided or long gone. So the store that proposes a gap names the format, and it is decided with it.

// lastFormat is the slate's format for each of the few init segments that it was last worked out for.
type lastFormat map[outcome.Digest]outcome.Marks

// gapMarks returns what this store proposes with a gap in slot n, given the marks that its peers would name.
func (t *track) gapMarks(n timeline.Slot, peers outcome.Marks) outcome.Marks {
	format := cmp.Or(t.slateMarks(n), peers&outcome.SlateFormat) // a new store knows nothing from before its membership
	if cfg := t.ch.cfg; !cfg.External || t.isText() {
		return format
	} else if !t.hasNoMediaBefore(n) {
		return format | outcome.Dated.If(cfg.HasParts())
	}
	if format == 0 {
		format = cmp.Or(t.announcedFormat(), outcome.SlateIn(t.knownUnfed().format))
	}
	if format == 0 {
		format = outcome.SlateIn(uint8(slate.Track{Width: t.ch.cfg.Tracks[t.index].Width}.Usual()))
	}
	return format | outcome.Unfed
}

// announcedFormat returns the format that two sites' encoders are about to send, or else this site's, or else another's, or 0.
func (t *track) announcedFormat() outcome.Marks {
	own, _ := t.formatOfInit(t.inits.told)
	var other outcome.Marks
	for _, site := range t.inits.sites {
		if site.bytes == nil {
			continue
		}
		format, _ := t.formatOfInit(outcome.DigestOf(site.bytes))
		if format != 0 && format == other {
			return format
		}
		other = cmp.Or(other, format)
	}
	return cmp.Or(own, other)
}

// hasNoMediaBefore reports whether no outcome before slot n has media, as far as a store that sat for them knows.
// An undecided copy does not count, since its slot may yet be a gap.
func (t *track) hasNoMediaBefore(n timeline.Slot) bool {
	if !t.ch.lowWatermark.Unfed.Has(int(t.index)) || t.missedOutcomesBefore(n) {
		return false
	}
	for _, e := range slices.Backward(t.ledger.Within(t.ch.cfg.First, n)) {
		if !e.Val.IsGap() {
			return false
		}
	}
	return true
}

// missedOutcomesBefore reports whether the store lacks an outcome of slots that it did not sit for, as a new one does.
// Those may have had media, unless a peer has said that they had none.
func (t *track) missedOutcomesBefore(n timeline.Slot) bool {
	return slices.ContainsFunc(t.ch.memberships, func(s membership) bool {
		from, to := max(s.from, t.ch.lowWatermark.Below, t.prefix.below), min(s.to, n)
		return !s.member && from < to && t.lacksOutcome(from, to)
	})
}

// slateMarks returns the format of the last media before slot n that is known here. Gaps hand it on. After a pause,
// that media may be a copy that is not yet decided.
func (t *track) slateMarks(n timeline.Slot) outcome.Marks {
	cfg := t.ch.cfg
	if !cfg.External || cfg.Tracks[t.index].Kind == config.Text || !cfg.EverSlate() {
		return 0
	}
	var marks outcome.Marks
	since := cfg.First
	for _, e := range slices.Backward(t.ledger.Within(cfg.First, n)) {
		format, known := t.formatOf(e.Val.Value)
		if marks = format | outcome.SlateIn(e.Val.Marks.Slate()); known || marks != 0 {
			since = min(e.To, n)
			break
		}
	}
	for _, r := range slices.Backward(t.open.Within(since, n)) {
		if format, known := t.formatOf(r.Val.ownValue); known {
			return format
		}
		for i := range r.Val.Records {
			if format, known := t.formatOf(r.Val.Records[i].Offer.Value); known {
				return format
			}
		}
	}
	return marks
}

// formatOf returns the format of a slate that follows a copy, unless its init segment has yet to come from a peer.
func (t *track) formatOf(v outcome.Value) (marks outcome.Marks, known bool) {
	if v.IsGap() {
		return 0, false
	}
	return t.formatOfInit(v.Init)
}

func (t *track) formatOfInit(d outcome.Digest) (marks outcome.Marks, known bool) {
	track, in := &t.ch.cfg.Tracks[t.index], &t.inits
	if marks, known = in.slate[d]; !known {
		like, err := cmaf.ParseInit(in.find(d))
		if err != nil {
			return 0, false
		}
		format := slate.Track{Grid: track.Grid, Width: track.Width, Height: track.Height, Like: like}.Format()
		if marks = outcome.SlateIn(uint8(format)); in.slate == nil || len(in.slate) >= spareInits {
			in.slate = lastFormat{}
		}
		in.slate[d] = marks
	}
	return marks, true
}
