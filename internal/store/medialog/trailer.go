package medialog

import (
	"encoding/binary"
	"fmt"
)

// A trailer lists a copy's extents, in order:
//
//	"LSM" | version (1) | count (4) | count × [ file (4) | offset (4) | length (4) ]
//
// It has no checksum of its own, since a wrong extent gives bytes with a wrong digest.
const (
	trailerMagic  = "LSM\x01"
	trailerHeader = 8
	extentSize    = 12
	usualExtents  = 10
	maxExtents    = 1 << 15 // keeps a trailer smaller than the smallest file
)

// extent is a run of a copy's bytes within one file.
type extent struct{ file, offset, length uint32 }

func appendTrailer(b []byte, extents []extent) []byte {
	b = append(b, trailerMagic...)
	b = binary.LittleEndian.AppendUint32(b, uint32(len(extents)))
	for _, e := range extents {
		b = binary.LittleEndian.AppendUint32(b, e.file)
		b = binary.LittleEndian.AppendUint32(b, e.offset)
		b = binary.LittleEndian.AppendUint32(b, e.length)
	}
	return b
}

// readAt fills p from a place in the log.
type readAt func(p []byte, file, offset uint32) error

// gather fills segment with the extents that the trailer at a place lists.
func gather(segment []byte, file, offset uint32, read readAt) error {
	// Most trailers are short enough for one read, unless that would pass the end of the log.
	header := make([]byte, trailerHeader+usualExtents*extentSize)
	if read(header, file, offset) != nil {
		header = header[:trailerHeader]
		if err := read(header, file, offset); err != nil {
			return err
		}
	}
	count := binary.LittleEndian.Uint32(header[4:])
	if string(header[:4]) != trailerMagic || count > maxExtents {
		return fmt.Errorf("%w: no trailer at offset %d of media file %d", ErrCorrupt, offset, file)
	}
	list := header[trailerHeader:]
	if size := int(count) * extentSize; size <= len(list) {
		list = list[:size]
	} else {
		list = make([]byte, size)
		if err := read(list, file, offset+trailerHeader); err != nil {
			return err
		}
	}
	for ; len(list) > 0; list = list[extentSize:] {
		length := int64(binary.LittleEndian.Uint32(list[8:]))
		if length > int64(len(segment)) {
			break
		}
		if err := read(segment[:length], binary.LittleEndian.Uint32(list), binary.LittleEndian.Uint32(list[4:])); err != nil {
			return err
		}
		segment = segment[length:]
	}
	if len(list) > 0 || len(segment) > 0 {
		return fmt.Errorf("%w: the trailer at offset %d of media file %d gives another length", ErrCorrupt, offset, file)
	}
	return nil
}
