package thumbnail

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"image"
	"image/jpeg"
	"testing"

	"lockstep/internal/media/cmaf"
)

// ramp is a picture of 64x36 that gets brighter to the right, and is BT.709's red at the left.
func ramp(layout string, chroma int, sample func(int) []byte) []byte {
	stream := []byte("YUV4MPEG2 W64 H36 F25:1 Ip A1:1 C" + layout + " XYSCSS=420\nFRAME\n")
	for i := range 64 * 36 {
		stream = append(stream, sample(63+i%64*2)...)
	}
	return append(append(stream, bytes.Repeat(sample(102), chroma)...), bytes.Repeat(sample(240), chroma)...)
}

func eightBits(n int) []byte { return []byte{byte(n)} }

// Thumbnails are published for ever. If this fails after an update of Go, keep a copy of the earlier JPEG encoder.
func TestAThumbnailKeepsItsBytesInEveryLayout(t *testing.T) {
	for name, stream := range map[string][]byte{
		"4:2:0":   ramp("420mpeg2", 32*18, eightBits),
		"4:2:2":   ramp("422", 32*36, eightBits),
		"10 bits": ramp("420p10", 32*18, func(n int) []byte { return []byte{byte(n << 2), byte(n >> 6)} }),
	} {
		coded, err := shrink(stream, cmaf.Colour{}, image.Pt(32, 18))
		if sum := fmt.Sprintf("%.8x", sha256.Sum256(coded)); err != nil || sum != "0985e3c3a565784c" {
			t.Fatalf("%s has the digest %s: %v", name, sum, err)
		}
		picture, _ := jpeg.Decode(bytes.NewReader(coded))
		if r, g, b, _ := picture.At(0, 9).RGBA(); r>>8 < 240 || g>>8 > 15 || b>>8 > 15 {
			t.Errorf("%s: red has become %d %d %d", name, r>>8, g>>8, b>>8)
		}
	}
}

func TestFullRangeKeepsItsShadowsAndHighlights(t *testing.T) {
	for _, grey := range []byte{14, 240} {
		coded, err := shrink(append([]byte("YUV4MPEG2 W1 H1 F1:1 C444\nFRAME\n"), grey, 128, 128), cmaf.Colour{Matrix: 1, FullRange: true}, image.Pt(16, 9))
		if err != nil {
			t.Fatal(err)
		}
		picture, _ := jpeg.Decode(bytes.NewReader(coded))
		if r, _, _, _ := picture.At(0, 0).RGBA(); max(byte(r>>8), grey)-min(byte(r>>8), grey) > 2 {
			t.Errorf("%d has become %d", grey, r>>8)
		}
	}
}

func FuzzShrink(f *testing.F) {
	f.Add(ramp("420jpeg", 32*18, eightBits))
	f.Add([]byte("YUV4MPEG2 W1 H1 F1:1 C444p12\nFRAME\n123456"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		if coded, err := shrink(stream, cmaf.Colour{}, image.Pt(16, 9)); err == nil && len(coded) == 0 {
			t.Error("it gave neither a picture nor an error")
		}
	})
}
