package watch

import (
	"bytes"
	"encoding/binary"
	"errors"

	"lockstep/audit/record"
)

var errBoxes = errors.New("a box is cut short, or the samples do not fill their mdat")

// segmentReader walks a CMAF segment's boxes, which ISO/IEC 14496-12 defines.
type segmentReader struct {
	shape                 record.Shape
	rest                  []byte // of the box being read
	bad                   bool
	duration, size, flags uint32 // the fragment's defaults
	clock, owed           int64  // the next sample's time; bytes of samples that no mdat has held yet
}

func parseSegment(body []byte) (record.Shape, error) {
	var r segmentReader
	r.boxes(body, "")
	if r.bad || r.owed != 0 {
		return r.shape, errBoxes
	}
	return r.shape, nil
}

func (r *segmentReader) boxes(data []byte, parent string) {
	for len(data) > 0 && !r.bad {
		r.rest = data
		size := int64(r.word())
		if size < 8 || size > int64(len(data)) {
			r.bad = true
			return
		}
		name := string(data[4:8])
		r.rest, data = data[8:size], data[size:]
		switch parent + name {
		case "styp":
			r.shape.Filler = r.shape.Filler || bytes.Contains(r.rest, []byte("slat"))
		case "moof", "mooftraf":
			r.boxes(r.rest, name)
		case "traftfhd":
			r.tfhd()
		case "traftfdt":
			r.tfdt()
		case "traftrun":
			r.trun()
		case "mdat":
			r.bad, r.owed = r.owed != int64(len(r.rest)), 0
		}
	}
}

func (r *segmentReader) word() uint32 {
	if len(r.rest) < 4 {
		r.bad = true
		return 0
	}
	value := binary.BigEndian.Uint32(r.rest)
	r.rest = r.rest[4:]
	return value
}

func (r *segmentReader) optional(present, fallback uint32) uint32 {
	if present == 0 {
		return fallback
	}
	return r.word()
}

func (r *segmentReader) tfhd() {
	has := r.word()
	r.word()
	r.optional(has&1, 0)
	r.optional(has&1, 0)
	r.optional(has&2, 0)
	r.duration = r.optional(has&8, 0)
	r.size = r.optional(has&0x10, 0)
	r.flags = r.optional(has&0x20, 0)
}

func (r *segmentReader) tfdt() {
	high := r.optional(r.word()>>24, 0)
	at := int64(high)<<32 | int64(r.word())
	if r.shape.Samples == 0 {
		r.shape.Start = at
	} else if at != r.clock {
		r.shape.Broken = true
	}
	r.clock = at
}

func (r *segmentReader) trun() {
	const notSync, mostSamples = 0x10000, 1 << 14
	has, count := r.word(), r.word()
	r.optional(has&1, 0)
	firstFlags := r.optional(has&4, r.flags)
	r.bad = r.bad || count > mostSamples
	for i := uint32(0); i < count && !r.bad; i++ {
		duration := int64(r.optional(has&0x100, r.duration))
		r.owed += int64(r.optional(has&0x200, r.size))
		flags := r.optional(has&0x400, firstFlags)
		r.optional(has&0x800, 0)
		if r.shape.Samples == 0 {
			r.shape.NoKeyframe, r.shape.Shortest = flags&notSync != 0, duration
		}
		r.shape.Shortest, r.shape.Longest = min(r.shape.Shortest, duration), max(r.shape.Longest, duration)
		r.shape.Samples++
		r.clock += duration
	}
}
