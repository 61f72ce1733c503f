package still

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"image"
	"slices"
)

// Tags of TIFF, whose form EXIF has too.
const (
	orientationTag = 274
	planarTag      = 284
	separatePlanes = 2
)

const exifPrefix = "Exif\x00\x00"

// orientationOf returns which way is up in a file, as EXIF numbers that, or 0.
func orientationOf(file []byte, format string) int {
	var exif []byte
	switch format {
	case "tiff":
		exif = file
	case "webp":
		exif = chunkOf(file[riffHeaderBytes:], "EXIF")
	case "png":
		exif = exifOfPNG(file)
	case "jpeg":
		exif = exifOfJPEG(file)
	}
	return tagOf(bytes.TrimPrefix(exif, []byte(exifPrefix)), orientationTag)
}

func exifOfPNG(file []byte) []byte {
	const signature, framing = 8, 12 // a chunk has its length and kind before it, and a checksum after
	for rest := file[min(signature, len(file)):]; len(rest) >= framing; {
		size := int64(binary.BigEndian.Uint32(rest))
		if size > int64(len(rest)-framing) {
			break
		}
		if string(rest[4:8]) == "eXIf" {
			return rest[8:][:size]
		}
		rest = rest[framing+size:]
	}
	return nil
}

func exifOfJPEG(file []byte) []byte {
	const app1, startOfScan = 0xe1, 0xda
	for rest := file[min(2, len(file)):]; len(rest) >= 4 && rest[0] == 0xff && rest[1] != startOfScan; {
		end := 2 + int(binary.BigEndian.Uint16(rest[2:]))
		switch {
		case rest[1] == 0xff: // padding
			end = 1
		case end < 4 || end > len(rest):
			return nil
		case rest[1] == app1 && bytes.HasPrefix(rest[4:end], []byte(exifPrefix)):
			return rest[4:end]
		}
		rest = rest[end:]
	}
	return nil
}

// tagOf returns a number from a TIFF's first directory, or 0.
func tagOf(tiff []byte, tag uint16) int {
	const entryBytes, long = 12, 4
	if len(tiff) < 8 {
		return 0
	}
	var order binary.ByteOrder = binary.BigEndian
	if tiff[0] == 'I' {
		order = binary.LittleEndian
	}
	at := int64(order.Uint32(tiff[4:]))
	if at+2 > int64(len(tiff)) {
		return 0
	}
	count, entries := int(order.Uint16(tiff[at:])), tiff[at+2:]
	for entry := range slices.Chunk(entries[:min(count, len(entries)/entryBytes)*entryBytes], entryBytes) {
		switch {
		case order.Uint16(entry) != tag:
		case order.Uint16(entry[2:]) == long:
			return int(order.Uint32(entry[8:]))
		default:
			return int(order.Uint16(entry[8:]))
		}
	}
	return 0
}

// upright returns a picture as a PPM, turned and mirrored as its orientation says.
func upright(p *image.RGBA, orientation int) []byte {
	is := func(these ...int) bool { return slices.Contains(these, orientation) }
	width, height, across, down, first := p.Rect.Dx(), p.Rect.Dy(), 4, p.Stride, 0 // steps through p.Pix
	if is(2, 3, 7, 8) {
		first, across = first+(width-1)*across, -across
	}
	if is(3, 4, 6, 7) {
		first, down = first+(height-1)*down, -down
	}
	if is(5, 6, 7, 8) {
		width, height, across, down = height, width, down, across
	}
	ppm := slices.Grow(fmt.Appendf(nil, "P6\n%d %d\n255\n", width, height), 3*width*height)
	for y := range height {
		for x := range width {
			ppm = append(ppm, p.Pix[first+y*down+x*across:][:3]...)
		}
	}
	return ppm
}
