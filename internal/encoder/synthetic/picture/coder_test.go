package picture_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/media/slate"
	"lockstep/internal/operator/local"
)

var start = time.Date(2031, 5, 4, 12, 0, 0, 0, time.UTC)

func TestSizesVaryAroundTheBitrate(t *testing.T) {
	ch := local.ReferenceChannel(0, 1, start)
	for i, track := range ch.Tracks {
		const slots = 100
		mean := float64(track.Bitrate) / 4
		total, least, most := 0.0, 2.0, 0.0
		for n := ch.First; n < ch.First+slots; n++ {
			size := float64(len(picture.Segment(ch, i, n, 1, 0))) / mean
			total, least, most = total+size, min(least, size), max(most, size)
		}
		if total < 0.97*slots || total > 1.03*slots || least < 0.82 || least > 0.9 || most < 1.1 || most > 1.18 {
			t.Errorf("%s: from %.2f to %.2f of the bitrate, %.2f on average", track.Name, least, most, total/slots)
		}
	}
}

func TestChunksJoinToTheWholeSegment(t *testing.T) {
	for i := range 4 {
		ch := local.ReferenceChannel(i, 0.05, start)
		for track := range ch.Tracks {
			coder, tokens := picture.NewCoder(ch, track, 0), feed.SlotTokens(1, ch, track, ch.First)
			var joined []byte
			chunks := 0
			for from := 0; from < len(tokens); chunks++ {
				end := coder.ChunkEnd(from, len(tokens))
				joined, from = coder.AppendFrames(joined, ch.First, from, tokens[from:end]), end
			}
			if chunks != 10 || !bytes.Equal(joined, picture.Segment(ch, track, ch.First, 1, 0)) {
				t.Errorf("%s %s: %d chunks do not make the segment", ch.Name, ch.Tracks[track].Name, chunks)
			}
		}
	}
}

func TestAnIndependentParserFindsEveryFrame(t *testing.T) {
	ch := local.ReferenceChannel(0, 0.05, start)
	for i, track := range ch.Tracks {
		var init fmp4.Init
		if err := init.Unmarshal(bytes.NewReader(picture.Init(ch, i))); err != nil || int64(init.Tracks[0].TimeScale) != track.Grid.Timescale {
			t.Fatalf("%s: %+v, %v", track.Name, init, err)
		}
		for _, segment := range [][]byte{picture.Segment(ch, i, ch.First, 1, 0), slate.Track{Grid: track.Grid, Width: track.Width, Height: track.Height}.Segment(ch.First)} {
			var parts fmp4.Parts
			if err := parts.Unmarshal(segment); err != nil {
				t.Fatal(err)
			}
			next := track.Grid.Name(ch.First)
			for _, part := range parts {
				if got := int64(part.Tracks[0].BaseTime); got != next {
					t.Fatalf("%s: a chunk starts at %d, want %d", track.Name, got, next)
				}
				for _, sample := range part.Tracks[0].Samples {
					next += int64(sample.Duration)
				}
			}
			if next != track.Grid.Name(ch.First+1) {
				t.Errorf("%s ends at %d, want %d", track.Name, next, track.Grid.Name(ch.First+1))
			}
		}
	}
}

func TestBytesDependOnTokensAndVariant(t *testing.T) {
	ch := local.ReferenceChannel(0, 0.001, start)
	for i, track := range ch.Tracks {
		plain := picture.Segment(ch, i, ch.First, 1, 0)
		if bytes.Equal(plain, picture.Segment(ch, i, ch.First, 2, 0)) || bytes.Equal(plain, picture.Segment(ch, i, ch.First, 1, 1)) {
			t.Errorf("%s is the same with another seed or variant", track.Name)
		}
	}
}

// BenchmarkChannelSlot makes all six segments of one slot.
func BenchmarkChannelSlot(b *testing.B) {
	for name, scale := range map[string]float64{"small": 0.05, "real": 1} {
		b.Run(name, func(b *testing.B) {
			ch := local.ReferenceChannel(0, scale, start)
			var out []byte
			for b.Loop() {
				for track := range ch.Tracks {
					out = picture.NewCoder(ch, track, 0).AppendFrames(out[:0], ch.First, 0, feed.SlotTokens(1, ch, track, ch.First))
				}
			}
		})
	}
}
