package formats

import (
	"slices"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// PublishedFormats tells a feed's encoder the colour and shape of each video track's newest media, which it keeps where the ladder declares none.
// The encoder saves nothing, and may start while the feed has others: during an SDR advertisement in an HLG channel, say.
func (ch *Channel) PublishedFormats() []config.Format {
	if ch.Cfg.Feed == nil {
		return nil
	}
	formats := make([]config.Format, len(ch.tracks))
	for i, t := range ch.tracks {
		if ch.Cfg.Tracks[i].Kind != config.Video {
			continue
		}
		segment := t.Init(t.publishedInitBefore(config.Forever))
		init, err := cmaf.ParseInit(segment)
		if err == nil {
			formats[i] = ch.Cfg.Tracks[i].Undeclared(init.Colour, cmaf.Shape(segment))
		}
	}
	return formats
}

func (t *Track) publishedInitBefore(n timeline.Slot) outcome.Digest {
	for _, decided := range slices.Backward(t.Ledger()) {
		if decided.From < n && !decided.Val.IsGap() {
			return decided.Val.Init
		}
	}
	return outcome.Digest{}
}
