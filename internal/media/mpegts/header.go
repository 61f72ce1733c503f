package mpegts

import (
	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// headerBytes is enough of a slice for all that is read of it.
const headerBytes = 16

// header reads the fields of a picture's headers. Past its end it gives zeros.
type header struct {
	data  []byte
	at    int // in bits
	short bool
}

func headerOf(escaped []byte) header { return header{data: h264.EmulationPreventionRemove(escaped)} }

func (h *header) read(size int) int {
	value, err := bits.ReadBits(h.data, &h.at, size)
	h.short = h.short || err != nil
	return int(value)
}

func (h *header) skipCodes(count int) {
	for range count {
		_, err := bits.ReadGolombUnsigned(h.data, &h.at)
		h.short = h.short || err != nil
	}
}

// h264Header starts after a slice's first macroblock, its type and its parameter set.
func h264Header(nal []byte) header {
	h := headerOf(nal[1:min(len(nal), headerBytes)])
	h.skipCodes(3)
	return h
}
