package still

import (
	"bytes"
	"encoding/binary"
	"errors"
	"image"
	"image/draw"
	"slices"

	"golang.org/x/image/webp"
)

const (
	riffHeaderBytes  = 12
	frameHeaderBytes = 16 // of an ANMF chunk: x, y, width, height and duration in 3 bytes each, and flags
	hasAlphaFlag     = 0x10
)

// chunkOf returns the body of the first RIFF chunk of a kind, or nil.
func chunkOf(chunks []byte, kind string) []byte {
	for len(chunks) >= 8 {
		size, rest := int64(binary.LittleEndian.Uint32(chunks[4:])), chunks[8:]
		if size > int64(len(rest)) {
			break
		}
		if string(chunks[:4]) == kind {
			return rest[:size]
		}
		chunks = rest[min(size+size%2, int64(len(rest))):]
	}
	return nil
}

func chunk(kind string, body []byte) []byte {
	return append(binary.LittleEndian.AppendUint32([]byte(kind), uint32(len(body))), body...)
}

// readWebP returns the first picture, at its place on the canvas. The library reads no animation, so that is made a file of its own.
func readWebP(file []byte) (image.Image, error) {
	var at image.Point
	if frame := chunkOf(file[riffHeaderBytes:], "ANMF"); len(frame) > frameHeaderBytes {
		field := func(i int) int { return int(frame[3*i]) | int(frame[3*i+1])<<8 | int(frame[3*i+2])<<16 }
		if int64(field(2)+1)*int64(field(3)+1) > MaxPixels {
			return nil, errors.New("its first picture is larger than its canvas")
		}
		header, chunks := slices.Concat(make([]byte, 4), frame[6:12]), frame[frameHeaderBytes:]
		if chunkOf(chunks, "ALPH") != nil {
			header[0] = hasAlphaFlag
		}
		at, file = image.Pt(2*field(0), 2*field(1)), chunk("RIFF", slices.Concat([]byte("WEBP"), chunk("VP8X", header), chunks))
	}
	picture, err := webp.Decode(bytes.NewReader(file))
	if err != nil {
		return nil, err
	}
	switch lossy := picture.(type) {
	case *image.YCbCr:
		toFullRange(lossy)
	case *image.NYCbCrA:
		toFullRange(&lossy.YCbCr)
	}
	placed := image.NewRGBA(picture.Bounds().Add(at))
	draw.Draw(placed, placed.Rect, picture, image.Point{}, draw.Src)
	return placed, nil
}

// toFullRange stretches VP8's limited range to the one that Go takes all YCbCr to have.
func toFullRange(p *image.YCbCr) {
	stretch := func(samples []uint8, least, levels int) {
		for i, sample := range samples {
			samples[i] = uint8(min(max(((int(sample)-least)*255+levels/2)/levels, 0), 255))
		}
	}
	stretch(p.Y, 16, 219)
	stretch(p.Cb, 16, 224)
	stretch(p.Cr, 16, 224)
}
