package segments

import (
	"bytes"
	"testing"
	"time"

	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// The segment before may have ended with another site's part, whose parameter sets a decoder still has.
func TestAnOutsideEncodersSegmentOfPartsOpensWithItsParameterSets(t *testing.T) {
	ch := &config.Channel{Name: "news", Epoch: time.Unix(0, 0), Segment: timeline.NewRatio(1, 2), End: config.Forever, External: true}
	grid, _ := timeline.NewGrid(ch.Segment, timeline.NewRatio(30, 1), timeline.Ratio{}, 0)
	ch.Tracks = []config.Track{{Name: "v", Kind: config.Video, Grid: grid, Bitrate: 100_000, Width: 160, Height: 90}}
	cache, ancestry := NewCache(t.Context(), nil, NoKeeper{}, 1<<20), Ancestry{Inits: outcome.Inits{{}: picture.Init(ch, 0)}}
	var parts [][]byte
	for n := range timeline.Slot(2) {
		part := picture.Segment(ch, 0, n, 1, 0)
		parts, ancestry.Choices = append(parts, part), append(ancestry.Choices, outcome.Choice{Value: outcome.Of(part)})
		cache.live.keep(Ref{ch, 0, n}, newSegment(part, outcome.Of(part)))
	}
	init, _ := cmaf.ParseInit(picture.Init(ch, 0))
	opening, err := cmaf.SelfDescribing(parts[0], init)
	if err != nil || bytes.Equal(opening, parts[0]) {
		t.Fatalf("the encoder repeats its parameter sets, or: %v", err)
	}
	got, err := cache.join(Joint{Ref{ch, 0, 0}, 2}, true, ancestry)
	if err != nil || !bytes.Equal(got.Bytes, append(opening, parts[1]...)) {
		t.Errorf("the segment is not its first part with parameter sets and then its second: %v", err)
	}
}
