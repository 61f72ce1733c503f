// Package thumbnail makes a small JPEG of a segment's first picture.
//
// Every region must make the same bytes, with whatever ffmpeg it has. So ffmpeg only decodes, which the standards define to the bit,
// and all that follows is done here, in integers. A test pins the result, since Go's JPEG encoder may change with its release.
package thumbnail

import (
	"bytes"
	"context"
	"fmt"
	"image"
	"image/color"
	"image/jpeg"
	"regexp"
	"slices"
	"strconv"

	"lockstep/internal/encoder/ffmpeg"
	"lockstep/internal/media/cmaf"
)

const (
	quality   = 70
	maxPixels = "40000000" // is above 8K, and bounds the memory that a wrong header can claim
)

// Of returns the thumbnail of a clear segment. Without heedsRange it takes any for limited range, as 9b6c3242 did.
func Of(ctx context.Context, init, segment []byte, size image.Point, heedsRange bool) ([]byte, error) {
	parsed, err := cmaf.ParseInit(init)
	if err != nil {
		return nil, err
	}
	first, err := cmaf.FirstFrame(segment, 1)
	if err != nil {
		return nil, err
	}
	var decoded bytes.Buffer
	// Decoders hide damage in their own ways, so that is an error.
	cmd := ffmpeg.Command(ctx, "-v", "error", "-xerror", "-protocol_whitelist", "pipe", "-threads", "1", "-err_detect", "explode", "-noautorotate",
		"-max_pixels", maxPixels, "-f", "mp4", "-i", "pipe:0", "-frames:v", "1", "-strict", "-1", "-f", "yuv4mpegpipe", "pipe:1")
	cmd.Stdin, cmd.Stdout = bytes.NewReader(slices.Concat(init, first)), &decoded
	if err = ffmpeg.Run(cmd); err != nil {
		return nil, err
	}
	parsed.Colour.FullRange = parsed.Colour.FullRange && heedsRange
	return shrink(decoded.Bytes(), parsed.Colour, size)
}

// plane is one component of a picture.
type plane struct {
	samples              []byte
	width, height, depth int
}

var y4mHeader = regexp.MustCompile(`^YUV4MPEG2 W([1-9]\d{0,3}) H([1-9]\d{0,3}) .*C4(20|22|44)(p1[02])?.*\nFRAME\n`)

// planesOf reads the one picture of a YUV4MPEG2 stream.
func planesOf(stream []byte) (planes [3]plane, err error) {
	header := y4mHeader.FindSubmatch(stream)
	if header == nil {
		return planes, fmt.Errorf("ffmpeg gave no picture in a known layout: %.80q", stream)
	}
	width, _ := strconv.Atoi(string(header[1]))
	height, _ := strconv.Atoi(string(header[2]))
	depth := map[string]int{"": 8, "p10": 10, "p12": 12}[string(header[4])]
	sharing := map[string]image.Point{"20": {2, 2}, "22": {2, 1}, "44": {1, 1}}[string(header[3])]
	stream = stream[len(header[0]):]
	for i, by := range []image.Point{{1, 1}, sharing, sharing} {
		p := plane{width: (width + by.X - 1) / by.X, height: (height + by.Y - 1) / by.Y, depth: depth}
		length := p.width * p.height * ((depth + 7) / 8)
		if len(stream) < length {
			return planes, fmt.Errorf("ffmpeg gave only part of a picture of %dx%d", width, height)
		}
		p.samples, stream = stream[:length], stream[length:]
		planes[i] = p
	}
	return planes, nil
}

// mean returns, in 8 bits, that of the samples which fall on one pixel of a smaller picture.
func (p *plane) mean(at, size image.Point) int {
	left, top := at.X*p.width/size.X, at.Y*p.height/size.Y
	right, bottom := max(left+1, (at.X+1)*p.width/size.X), max(top+1, (at.Y+1)*p.height/size.Y)
	sum := 0
	for y := top; y < bottom; y++ {
		for i := y*p.width + left; i < y*p.width+right; i++ {
			if p.depth == 8 {
				sum += int(p.samples[i])
			} else {
				sum += int(p.samples[2*i]) | int(p.samples[2*i+1])<<8
			}
		}
	}
	return sum / ((right - left) * (bottom - top)) >> (p.depth - 8)
}

// matrix has the luma of black, and times 256, what luma adds to each colour and what chroma adds to red, takes from green, and adds to blue.
type matrix struct{ black, byLuma, redByCr, greenByCb, greenByCr, blueByCb int }

func matrixOf(colour cmaf.Colour) matrix {
	switch isBT601 := colour.Matrix == 5 || colour.Matrix == 6; { // ITU-T H.273
	case isBT601 && colour.FullRange:
		return matrix{0, 256, 359, 88, 183, 454}
	case isBT601:
		return matrix{16, 298, 409, 100, 208, 516}
	case colour.FullRange:
		return matrix{0, 256, 403, 48, 120, 475}
	}
	return matrix{16, 298, 459, 55, 136, 541}
}

func shrink(stream []byte, colour cmaf.Colour, size image.Point) ([]byte, error) {
	planes, err := planesOf(stream)
	if err != nil {
		return nil, err
	}
	m := matrixOf(colour)
	level := func(scaled int) uint8 { return uint8(min(max((scaled+128)>>8, 0), 255)) }
	small := image.NewRGBA(image.Rectangle{Max: size})
	for at := (image.Point{}); at.Y < size.Y; at.Y++ {
		for at.X = 0; at.X < size.X; at.X++ {
			luma, cb, cr := m.byLuma*(planes[0].mean(at, size)-m.black), planes[1].mean(at, size)-128, planes[2].mean(at, size)-128
			small.SetRGBA(at.X, at.Y, color.RGBA{level(luma + m.redByCr*cr), level(luma - m.greenByCb*cb - m.greenByCr*cr), level(luma + m.blueByCb*cb), 255})
		}
	}
	var coded bytes.Buffer
	err = jpeg.Encode(&coded, small, &jpeg.Options{Quality: quality})
	return coded.Bytes(), err
}
