package medialog

import (
	"encoding/binary"
	"fmt"

	"lockstep/internal/base/buffers"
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
	usualTrailer  = trailerHeader + usualExtents*extentSize
	maxNear       = 64 << 10 // a copy up to this size is likely to be one extent
	maxExtents    = 1 << 15  // keeps a trailer smaller than the smallest file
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

// gatherNear is gather for reads that are dear. A small copy usually lies just before its trailer, so one brings both.
func gatherNear(segment []byte, file, offset uint32, read readAt) error {
	if !isNear(len(segment), offset) {
		return gather(segment, file, offset, read)
	}
	near, from := buffers.Get(len(segment)+usualTrailer), offset-uint32(len(segment))
	defer buffers.Put(near)
	if read(near, file, from) != nil { // the fault may lie in another copy's bytes
		return gather(segment, file, offset, read)
	}
	return gather(segment, file, offset, read.beyond(near, file, from))
}

// isNear reports whether a copy of that size is likely to lie just before its trailer, which is at offset.
func isNear(size int, offset uint32) bool { return size <= min(maxNear, int(offset)) }

// beyond returns a readAt that reads only what is not in near, which has been read from that place.
func (read readAt) beyond(near []byte, file, from uint32) readAt {
	return func(p []byte, f, at uint32) error {
		if f != file || at < from || int(at-from)+len(p) > len(near) {
			return read(p, f, at)
		}
		copy(p, near[at-from:])
		return nil
	}
}

// gather fills segment with the extents that the trailer at a place lists.
func gather(segment []byte, file, offset uint32, read readAt) error {
	extents, err := readTrailer(len(segment), file, offset, read)
	for _, e := range extents {
		if err := read(segment[:e.length], e.file, e.offset); err != nil {
			return err
		}
		segment = segment[e.length:]
	}
	return err
}

// readTrailer returns the extents of a copy of that size.
func readTrailer(size int, file, offset uint32, read readAt) ([]extent, error) {
	// Most trailers are short enough for one read, unless that would pass the end of the log.
	header := make([]byte, usualTrailer)
	if read(header, file, offset) != nil {
		header = header[:trailerHeader]
		if err := read(header, file, offset); err != nil {
			return nil, err
		}
	}
	count := binary.LittleEndian.Uint32(header[4:])
	if string(header[:4]) != trailerMagic || count > maxExtents {
		return nil, fmt.Errorf("%w: no trailer at offset %d of media file %d", ErrGarbled, offset, file)
	}
	list := header[trailerHeader:]
	if length := int(count) * extentSize; length > len(list) {
		list = make([]byte, length)
		if err := read(list, file, offset+trailerHeader); err != nil {
			return nil, err
		}
	}
	extents, total := make([]extent, count), int64(0)
	for i := range extents {
		extents[i] = extent{binary.LittleEndian.Uint32(list), binary.LittleEndian.Uint32(list[4:]), binary.LittleEndian.Uint32(list[8:])}
		list, total = list[extentSize:], total+int64(extents[i].length)
	}
	if total != int64(size) {
		return nil, fmt.Errorf("%w: the trailer at offset %d of media file %d gives another length", ErrGarbled, offset, file)
	}
	return extents, nil
}
