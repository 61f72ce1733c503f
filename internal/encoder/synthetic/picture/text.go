package picture

import (
	"fmt"
	"slices"

	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/media/subtitle"
	"lockstep/internal/media/timeline"
)

func (c *Coder) subtitles() subtitle.Track {
	return subtitle.Track{Grid: c.track.Grid, Entry: c.track.Codec}
}

// appendText appends a slot's subtitles, which name their track and slot in its middle half. They come
// whole or not at all.
func (c *Coder) appendText(dst []byte, n timeline.Slot, tokens []feed.Token) []byte {
	g := &c.track.Grid
	if int64(len(tokens)) < g.Frames(n) || slices.Contains(tokens, feed.Missing) {
		return dst
	}
	quarter := g.Name(1) / 4
	return append(dst, c.subtitles().Saying(n, g.Name(n)+quarter, g.Name(n+1)-quarter, fmt.Sprintf("%s %d", c.track.Name, n))...)
}
