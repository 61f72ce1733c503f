package clip

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/late"
	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

func TestLateSubtitlesAreExportedFromTheBestCopyThatCanBeRead(t *testing.T) {
	const english, dutch = 1, 2
	segment, epoch := timeline.NewRatio(2, 1), time.Unix(0, 0)
	grid, err := timeline.NewGrid(segment, timeline.NewRatio(1000, 1), timeline.NewRatio(0, 1), 1000)
	if err != nil {
		t.Fatal(err)
	}
	ch := &config.Channel{
		Name: "news", Epoch: epoch, Segment: segment, End: config.Forever, Order: [outcome.Sites]outcome.Site{0, 1, 2},
		Tracks: []config.Track{
			{Name: "video", Kind: config.Video}, {Name: "english", Kind: config.Text, Codec: config.WebVTT, Grid: grid},
			{Name: "dutch", Kind: config.Text, Codec: "stpp", Grid: grid},
		},
	}
	archive := blob.NewFolder(t.TempDir())
	keep := func(track int, n timeline.Slot, offer wire.LateCopy, words string) {
		text := manifest.Subtitles(&ch.Tracks[max(track, english)])
		c := late.Copy{Init: text.Init(), Segment: text.Saying(n, grid.Name(n), grid.Name(n+1), words)}
		c.Value = outcome.Of(c.Segment)
		c.Value.Init = outcome.DigestOf(c.Init)
		offer.Track, offer.Slot, offer.Value = uint8(track), n, c.Value
		c.Name = late.NameOf(offer)
		if err := blob.Write(t.Context(), archive.Put, c.Key(ch), bytes.ReplaceAll(c.Encode(ch), []byte("damaged"), []byte("DAMAGED"))); err != nil {
			t.Fatal(err)
		}
	}
	keep(0, 10, wire.LateCopy{Maker: 1}, "pictures")
	keep(english, 9, wire.LateCopy{Maker: 1}, "too early")
	keep(english, 10, wire.LateCopy{Maker: 1}, "first site")
	keep(english, 10, wire.LateCopy{Maker: 2}, "second site")
	keep(dutch, 10, wire.LateCopy{Maker: 1}, "goedenavond")
	keep(english, 11, wire.LateCopy{Maker: 1}, "damaged")
	keep(english, 12, wire.LateCopy{Maker: 1}, "damaged")
	keep(english, 12, wire.LateCopy{Maker: 2, Doubted: true}, "slow clock")
	keep(english, 13, wire.LateCopy{Maker: 1}, "taken down")
	keep(english, 14, wire.LateCopy{Maker: 1}, "too late")

	takedowns, got := config.Takedowns{{Channel: ch.Name, From: 13, To: 14}}, map[string]string{}
	archives := Archives{new(config.Cluster), ch, reader.Alone(&reader.Reader{Reader: archive})}
	err = archives.LateSubtitles(t.Context(), 10, 14, takedowns, func(name string, file []byte) error {
		got[name] = string(file)
		return nil
	})
	if err == nil || !strings.Contains(err.Error(), "slot 11") {
		t.Errorf("the slot with no sound copy gives %v", err)
	}
	want := map[string]string{
		"english-19700101T000020.000Z.vtt":         "00:00:20.000 --> 00:00:22.000\nfirst site",
		"dutch-19700101T000020.000Z.mp4":           "goedenavond",
		"english-19700101T000024.000Z.doubted.vtt": "slow clock",
	}
	if !maps.EqualFunc(got, want, strings.Contains) {
		t.Errorf("the files are %v: %q", slices.Sorted(maps.Keys(got)), got)
	}
}
