package still

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"image"
	"image/draw"
	_ "image/gif" // registers the format, as the named imports do theirs
	"image/jpeg"
	"image/png"
	"os"

	"golang.org/x/image/bmp"
	"golang.org/x/image/tiff"

	"lockstep/internal/encoder/ffmpeg"
)

var errNoPicture = fmt.Errorf("expected a whole PNG, JPEG, WebP, GIF, BMP or TIFF picture of at most %d megapixels", MaxPixels/1_000_000)

// decode returns a file's first picture as a PPM: upright, and black where it is transparent.
func decode(ctx context.Context, file []byte) ([]byte, error) {
	picture, canvas, format, err := read(file)
	if isRareKind(err) {
		if picture, err = readWithFFmpeg(ctx, file, format); err == nil {
			canvas = picture.Bounds()
		}
	}
	if err == nil && canvas.Empty() {
		err = errors.New("it has no pixels")
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNoPicture, err)
	}
	flat := image.NewRGBA(canvas) // whose colours are multiplied by their opacity
	draw.Draw(flat, canvas, picture, canvas.Min, draw.Src)
	return upright(flat, orientationOf(file, format)), nil
}

// read decodes with Go's libraries. An animation's first picture may cover only a part of the canvas.
func read(file []byte) (picture image.Image, canvas image.Rectangle, format string, err error) {
	size, format, err := image.DecodeConfig(bytes.NewReader(file))
	switch {
	case err != nil:
	case int64(size.Width)*int64(size.Height) > MaxPixels:
		err = fmt.Errorf("it has %dx%d", size.Width, size.Height)
	case format == "webp":
		picture, err = readWebP(file)
	case format == "tiff" && tagOf(file, planarTag) == separatePlanes:
		err = tiff.UnsupportedError("separate planes") // which the library would take for mixed ones
	default:
		picture, _, err = image.Decode(bytes.NewReader(file))
	}
	return picture, image.Rect(0, 0, size.Width, size.Height), format, err
}

// isRareKind reports whether the libraries know a file for a valid one that they cannot read, such as a TIFF in CMYK.
func isRareKind(err error) bool {
	return errors.Is(err, bmp.ErrUnsupported) || errors.As(err, new(tiff.UnsupportedError)) || errors.As(err, new(jpeg.UnsupportedError))
}

func readWithFFmpeg(ctx context.Context, file []byte, format string) (image.Image, error) {
	copied, err := os.CreateTemp("", "lockstep-slate") // ffmpeg must seek in a TIFF
	if err != nil {
		return nil, err
	}
	defer func() { _, _ = copied.Close(), os.Remove(copied.Name()) }()
	if _, err = copied.WriteAt(file, 0); err != nil {
		return nil, err
	}
	strictness := "crccheck"
	if format == "jpeg" { // ffmpeg would fill in one that is cut off, but so strict it refuses ordinary TIFFs
		strictness = "explode"
	}
	var output, complaints bytes.Buffer
	cmd := ffmpeg.Command(ctx, "-v", "error", "-xerror", "-f", format+"_pipe", "-err_detect", strictness, "-max_pixels", fmt.Sprint(MaxPixels), "-noautorotate",
		"-i", "file:/dev/stdin", "-frames:v", "1", "-pix_fmt", "rgba", "-f", "image2pipe", "-c:v", "png", "-compression_level", "1", "pipe:1")
	cmd.Stdin, cmd.Stdout, cmd.Stderr = copied, &output, &complaints
	if err = ffmpeg.Run(cmd); err != nil {
		return nil, err
	}
	if complaints.Len() > 0 { // it exits with 0 after some errors, and gives a blank picture
		return nil, fmt.Errorf("ffmpeg: %.300s", bytes.TrimSpace(complaints.Bytes()))
	}
	return png.Decode(&output)
}
