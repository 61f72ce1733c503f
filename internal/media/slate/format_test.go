package slate

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"testing"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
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
	all, later, late := sha256.New(), sha256.New(), sha256.New()
	for _, track := range []Track{{Grid: pictures, Width: 640, Height: 360}, aacTrack(t, 1024, 0x11, 0x90), aacTrack(t, 2048, 0x13, 0x10)} {
		for f := Format(1); f != 0; f++ {
			if named, ok := track.In(f); ok && track.Width == 0 && f.isFree() {
				fmt.Fprintf(later, "%d %d %v %v\n", f, named.Format(), named.Init(), named.Segment(1))
			} else if ok && track.Width > 0 && f > hevcFormat {
				fmt.Fprintf(late, "%d %v %v\n", f, named.Init(), named.Segment(1))
			} else if ok {
				fmt.Fprintf(all, "%d %d %v %v\n", f, named.Format(), named.Init(), named.Segment(1))
			}
		}
	}
	if got := fmt.Sprintf("%x", all.Sum(nil)); got != "790d21552d365a3f2cd698e15bf95a507e2d054a11d4a634680c12dee67d7417" {
		t.Errorf("the slates have other bytes: %s", got)
	}
	if got := fmt.Sprintf("%x", late.Sum(nil)); got != "4662d79fb78ce4812c11224c094b8ca3675abd8724c8567699a1f88ac231b3da" {
		t.Errorf("the slates of late pictures have other bytes: %s", got)
	}
	for f := Format(1); f != 0; f++ {
		if named, ok := aacTrack(t, 960, 0x11, 0x94).In(f); ok {
			fmt.Fprintf(later, "%d %d %v %v\n", f, named.Format(), named.Init(), named.Segment(1))
		}
	}
	if got := fmt.Sprintf("%x", later.Sum(nil)); got != "7dcb7653ce5dfa0ce9f841a329ddb2d7e84b0d5f95cecd408e14b78728226f15" {
		t.Errorf("the slates of unusual AAC have other bytes: %s", got)
	}
}

func TestAACThatListsItsOwnLayoutHasAFormat(t *testing.T) {
	if quad := aacTrack(t, 1024, 0x11, 0x80, 0x04, 0xc4, 0x04, 0x00, 0x21, 0x10, 0); quad.Format() == 0 {
		t.Errorf("AAC in %d channels has no format", quad.Like.Channels)
	}
}

func TestAACWithFramesOf960SamplesHasAFormat(t *testing.T) {
	for _, track := range []Track{
		aacTrack(t, 960, 0x11, 0x94), aacTrack(t, 960, 0x11, 0xb4), aacTrack(t, 1920, 0x2b, 0x11, 0x8a, 0), aacTrack(t, 1920, 0xeb, 0x09, 0x8a, 0),
		aacTrack(t, 1920, 0x13, 0x14, 0x56, 0xe5, 0x98), aacTrack(t, 960, 0x11, 0x84, 0x04, 0xc4, 0x04, 0x00, 0x21, 0x10, 0),
	} {
		named, ok := track.In(track.Format())
		if !ok || named.Like.Codec != track.Like.Codec || named.Like.Channels != track.Like.Channels || !bytes.Equal(named.Segment(1), track.Segment(1)) {
			t.Errorf("%x has the format %d, which is %x", track.Like.Config, track.Format(), named.Like.Config)
		}
	}
}

func TestASlateFollowsAACThatListsManyElements(t *testing.T) {
	config := bits{bytes: []byte{0x11, 0x80}, at: 16}
	config.put(3, 10)
	config.put(4<<20, 24)
	for tag := range 4 {
		config.put(pair|tag, 5)
	}
	config.put(0, 10)
	many := aacTrack(t, 1024, config.bytes...)
	own, _ := cmaf.ParseInit(Track{Grid: many.Grid}.Following(many.Like).Init())
	if own.Config != many.Like.Config || own.Channels != 8 {
		t.Errorf("the slate has %d channels, and the configuration %x", own.Channels, own.Config)
	}
}

func TestOnlyAFormatMakesASlateLate(t *testing.T) {
	grid, _ := timeline.NewGrid(timeline.NewRatio(2, 1), timeline.NewRatio(30000, 1001), timeline.Ratio{}, 0)
	for _, codec := range []string{"avc1.64001f", "hvc1.1.6.L93.90"} {
		onTime := Track{Grid: grid, Width: 640, Height: 360, Like: cmaf.Init{Kind: cmaf.Video, Codec: codec}}
		for frames := range int64(mostLate + 1) {
			track := onTime
			track.Like.Delay = frames * grid.FrameTicks
			if !bytes.Equal(track.Segment(1), onTime.Segment(1)) {
				t.Errorf("%s, %d frames late: a slate that names no format has other bytes", codec, frames)
			}
			if named, ok := track.In(track.Format()); !ok || named.Delay() != track.Like.Delay || !bytes.Equal(named.Init(), onTime.Init()) {
				t.Errorf("%s, %d frames late: the format %d is %d ticks late, or has another init segment", codec, frames, track.Format(), named.Delay())
			}
		}
	}
}

func TestASlateIsAsLateAsTheSoundBeforeIt(t *testing.T) {
	track := aacTrack(t, 1024, 0x11, 0x90)
	track.Like.Delay = 3840
	late := track.Following(track.Like)
	init, _ := cmaf.ParseInit(late.Init())
	samples, err := cmaf.Samples(late.Segment(1), init)
	if err != nil || late.Delay() != 3840 || samples[0].Offset != 3840 || samples[len(samples)-1].Offset != 3840 {
		t.Errorf("the slate is %d ticks late; want 3840: %v", late.Delay(), err)
	}
}
