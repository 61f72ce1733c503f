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

// lastFormat is the slate's format for the init segment that it was last worked out for.
type lastFormat struct {
	init  outcome.Digest
	marks outcome.Marks
}

// slateMarks returns the format of the last media before slot n that is known here. Gaps hand it on.
func (t *track) slateMarks(n timeline.Slot) outcome.Marks {
	cfg, in := t.ch.cfg, &t.inits
	track := &cfg.Tracks[t.index]
	if !cfg.External || track.Kind == config.Text || !cfg.EverSlate() {
		return 0
	}
	for _, e := range slices.Backward(t.ledger.Within(cfg.First, n)) {
		if e.Val.IsGap() {
			if marks := e.Val.Marks & outcome.SlateFormat; marks != 0 {
				return marks
			}
			continue
		}
		if e.Val.Init != in.slate.init {
			like, err := cmaf.ParseInit(in.find(e.Val.Init))
			if err != nil {
				continue // it has yet to come from a peer
			}
			format := slate.Track{Grid: track.Grid, Width: track.Width, Height: track.Height, Like: like}.Format()
			in.slate = lastFormat{e.Val.Init, outcome.SlateIn(uint8(format))}
		}
		return in.slate.marks
	}
	return 0
}
