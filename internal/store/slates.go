package store

import (
	"slices"

	"lockstep/internal/cluster/config"
	"lockstep/internal/cluster/outcome"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/slate"
	"lockstep/internal/media/timeline"
)

// Encoders may change a track's codec or layout, and its slate must follow. Regions cannot work that out alike, since the
// slots before a gap may be undecided or long gone. So the store that proposes a gap names the format, and it is decided with it.

// lastFormat is the slate's format for each of the few init segments that it was last worked out for.
type lastFormat map[outcome.Digest]outcome.Marks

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
		if marks = format | e.Val.Marks&outcome.SlateFormat; known || marks != 0 {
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
	track, in := &t.ch.cfg.Tracks[t.index], &t.inits
	if v.IsGap() {
		return 0, false
	}
	if marks, known = in.slate[v.Init]; !known {
		like, err := cmaf.ParseInit(in.find(v.Init))
		if err != nil {
			return 0, false
		}
		format := slate.Track{Grid: track.Grid, Width: track.Width, Height: track.Height, Like: like}.Format()
		if marks = outcome.SlateIn(uint8(format)); in.slate == nil || len(in.slate) >= spareInits {
			in.slate = lastFormat{}
		}
		in.slate[v.Init] = marks
	}
	return marks, true
}
