package slate

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"testing"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/test/openbug"
)

func aacTrack(t *testing.T, samplesPerFrame int64, config ...byte) Track {
	grid, _ := timeline.NewGrid(timeline.NewRatio(2, 1), timeline.NewRatio(48000, samplesPerFrame), timeline.Ratio{}, 48000)
	like, err := cmaf.ParseInit(cmaf.AAC{Timescale: 48000, Channels: 2, Config: config}.Init())
	if err != nil {
		t.Fatal(err)
	}
	return Track{Grid: grid, Like: like}
}

func TestAFormatGivesTheSlateOfTheInitSegmentThatItIsFrom(t *testing.T) {
	for want, track := range map[Format]Track{
		18: aacTrack(t, 1024, 0x11, 0x90, 0x56, 0xe5, 0), 22: aacTrack(t, 1024, 0x11, 0xb0),
		34: aacTrack(t, 2048, 0x2b, 0x11, 0x88, 0), 49: aacTrack(t, 2048, 0xeb, 0x09, 0x88, 0),
		66: aacTrack(t, 2048, 0x13, 0x10, 0x56, 0xe5, 0x98), 81: aacTrack(t, 2048, 0x13, 0x08, 0x56, 0xe5, 0x9d, 0x48, 0x80),
	} {
		if named, ok := track.In(track.Format()); track.Format() != want || !ok || !bytes.Equal(named.Segment(1), track.Segment(1)) {
			t.Errorf("%+v has the format %d; want %d", track.Like, track.Format(), want)
		}
	}
}

// Outcomes name formats, and manifests the digests of their init segments.
func TestEveryFormatKeepsItsBytes(t *testing.T) {
	pictures, _ := timeline.NewGrid(timeline.NewRatio(2, 1), timeline.NewRatio(25, 1), timeline.Ratio{}, 0)
	all := sha256.New()
	for _, track := range []Track{{Grid: pictures, Width: 640, Height: 360}, aacTrack(t, 1024, 0x11, 0x90), aacTrack(t, 2048, 0x13, 0x10)} {
		for f := Format(1); f != 0; f++ {
			if named, ok := track.In(f); ok {
				fmt.Fprintf(all, "%d %d %v %v\n", f, named.Format(), named.Init(), named.Segment(1))
			}
		}
	}
	if got := fmt.Sprintf("%x", all.Sum(nil)); got != "790d21552d365a3f2cd698e15bf95a507e2d054a11d4a634680c12dee67d7417" {
		t.Errorf("the slates have other bytes: %s", got)
	}
}

func TestAACThatListsItsOwnLayoutHasAFormat(t *testing.T) {
	if quad := aacTrack(t, 1024, 0x11, 0x80, 0x04, 0xc4, 0x04, 0x00, 0x21, 0x10, 0); quad.Format() == 0 {
		openbug.Expect(t, "slate-keeps-first-format", "has no format").Errorf("AAC in %d channels has no format", quad.Like.Channels)
	}
}
