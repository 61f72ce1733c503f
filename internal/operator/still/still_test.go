//go:build system

package still

import (
	"bytes"
	"image"
	"image/color"
	"image/draw"
	"image/jpeg"
	"image/png"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/media/cenc"
	"lockstep/internal/media/slate"
	"lockstep/internal/media/thumbnail"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newChannel() *config.Channel {
	ch := &config.Channel{Segment: timeline.NewRatio(2, 1), End: config.Forever}
	grid := must(timeline.NewGrid(ch.Segment, timeline.NewRatio(30000, 1001), timeline.Ratio{}, 0))
	for name, format := range map[string]config.Format{"avc": {}, "hevc": {Codec: config.HEVC}, "hdr": {Codec: config.HEVC, Colour: config.PQ}} {
		ch.Tracks = append(ch.Tracks, config.Track{Name: name, Kind: config.Video, Grid: grid, Bitrate: 200_000, Width: 640, Height: 360, Format: format})
	}
	return ch
}

func asPNG(picture image.Image) []byte {
	var file bytes.Buffer
	must(0, png.Encode(&file, picture))
	return file.Bytes()
}

// The picture is a square whose top half is red, and whose bottom is a transparent green.
func TestAPictureIsShownInEachCodec(t *testing.T) {
	t.Parallel()
	square := image.NewNRGBA(image.Rect(0, 0, 101, 101))
	for i := range 101 * 101 {
		square.SetNRGBA(i%101, i/101, color.NRGBA{G: 255})
	}
	draw.Draw(square, image.Rect(0, 0, 101, 50), image.NewUniform(color.NRGBA{R: 255, A: 255}), image.Point{}, draw.Src)
	ch := newChannel()
	picture, grey, err := Code(t.Context(), asPNG(square), ch)
	if err != nil || !slices.Equal(grey, []string{"hdr"}) {
		t.Fatal(grey, err)
	}
	for _, codec := range []string{"h264", "hevc"} {
		own := slate.Track{Grid: ch.Tracks[0].Grid, Width: 640, Height: 360}.Coded(codec, 0).Showing(picture)
		small := must(jpeg.Decode(bytes.NewReader(must(thumbnail.Of(t.Context(), own.Init(), own.Segment(7), image.Pt(320, 180), true)))))
		for at, red := range map[image.Point]uint32{{160, 40}: 255, {160, 140}: 0, {20, 40}: 0} {
			if r, g, b, _ := small.At(at.X, at.Y).RGBA(); max(r>>8, red)-min(r>>8, red) > 12 || g>>8 > 12 || b>>8 > 12 {
				t.Errorf("%s has %d %d %d at %v", codec, r>>8, g>>8, b>>8, at)
			}
		}
		frames := must(run(t.Context(), bytes.NewReader(slices.Concat(own.Init(), own.Segment(7), own.Segment(8))), "-err_detect explode -f mp4 -i pipe:0 -f framecrc"))
		if got, g := bytes.Count(frames, []byte("\n0,")), own.Grid; int64(got) != g.Frames(7)+g.Frames(8) {
			t.Errorf("two slots of %s have %d pictures", codec, got)
		}
		if _, err := cenc.Segment(own.Segment(7), own.Init(), cenc.Key{}); err != nil {
			t.Errorf("%s cannot be encrypted: %v", codec, err)
		}
	}
}

func TestNoiseIsBlurredToFitOrRefused(t *testing.T) {
	t.Parallel()
	noise, random, ch := image.NewGray(image.Rect(0, 0, 640, 360)), rand.New(rand.NewPCG(1, 1)), newChannel()
	for i := range noise.Pix {
		noise.Pix[i] = uint8(random.IntN(256))
	}
	picture, _, err := Code(t.Context(), asPNG(noise), ch)
	if err != nil || len(picture) > 2*200_000/8*2 {
		t.Errorf("it has %d bytes: %v", len(picture), err)
	}
	for i := range ch.Tracks {
		ch.Tracks[i].Bitrate = 8000
	}
	if _, _, err = Code(t.Context(), asPNG(noise), ch); err == nil || !strings.Contains(err.Error(), "too much detail") {
		t.Errorf("at 8 kbit/s it gave %v", err)
	}
}

func TestEveryKindOfFileGivesTheSamePixels(t *testing.T) {
	t.Parallel()
	ppm := slices.Concat([]byte("P6\n320 180\n255\n"), bytes.Repeat([]byte{255, 255, 255, 0, 0, 0}, 160*180))
	for _, codec := range []string{"png", "png -pix_fmt rgba64be", "tiff", "tiff -pix_fmt yuv444p", "bmp", "bmp -pix_fmt monob", "gif -pix_fmt gray", "libwebp -lossless 1 -pix_fmt bgra"} {
		file := must(run(t.Context(), bytes.NewReader(ppm), "-f ppm_pipe -i pipe:0 -f image2pipe -c:v "+codec))
		if pixels, err := decode(t.Context(), file); err != nil || !slices.EqualFunc(pixels, ppm, func(a, b byte) bool { return max(a, b)-min(a, b) <= 1 }) {
			t.Errorf("%s was read as %.30q: %v", codec, pixels, err)
		}
	}
}

func TestALossyWebPKeepsItsColoursStillOrAnimated(t *testing.T) {
	t.Parallel()
	ppm := slices.Concat([]byte("P6\n32 32\n255\n"), bytes.Repeat([]byte{240, 30, 10}, 32*32))
	still := must(run(t.Context(), bytes.NewReader(ppm), "-f ppm_pipe -i pipe:0 -f image2pipe -c:v libwebp -quality 100"))
	frame := chunk("ANMF", slices.Concat([]byte{0, 0, 0, 0, 0, 0, 31, 0, 0, 31, 0, 0, 9, 0, 0, 0}, still[riffHeaderBytes:]))
	animated := chunk("RIFF", slices.Concat([]byte("WEBP"), chunk("VP8X", []byte{2, 0, 0, 0, 31, 0, 0, 31, 0, 0}), chunk("ANIM", make([]byte, 6)), frame, frame))
	for _, file := range [][]byte{still, animated} {
		if pixels, err := decode(t.Context(), file); err != nil || !slices.EqualFunc(pixels, ppm, func(a, b byte) bool { return max(a, b)-min(a, b) <= 4 }) {
			t.Errorf("it was read as %.30q: %v", pixels, err)
		}
	}
}

func TestAFileThatIsNoWholePictureIsRefused(t *testing.T) {
	t.Parallel()
	noise := image.NewGray(image.Rect(0, 0, 200, 200))
	for i := range noise.Pix {
		noise.Pix[i] = uint8(i * i >> 5)
	}
	var photo bytes.Buffer
	must(0, jpeg.Encode(&photo, noise, nil))
	for name, file := range map[string][]byte{
		"empty": nil, "text": []byte("name,logo\n"), "a playlist": []byte("#EXTM3U\n#EXTINF:2,\nlogo.png\n"),
		"half a PNG": asPNG(noise)[:len(asPNG(noise))/2], "half a JPEG": photo.Bytes()[:photo.Len()/2],
	} {
		if _, _, err := Code(t.Context(), file, newChannel()); err == nil || !strings.Contains(err.Error(), "expected a whole PNG") {
			t.Errorf("%s gave %v", name, err)
		}
	}
}
