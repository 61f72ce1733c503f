package mpegts

import (
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"lockstep/internal/media/bitstream"
)

// headerBytes is enough of a slice for all that is read of it.
const headerBytes = 16

// headerOf returns a reader of the fields of a picture's header.
func headerOf(escaped []byte) bitstream.Reader {
	return bitstream.New(h264.EmulationPreventionRemove(escaped))
}

// h264Header starts after a slice's first macroblock, its type and its parameter set.
func h264Header(nal []byte) bitstream.Reader {
	h := headerOf(nal[1:min(len(nal), headerBytes)])
	h.SkipCodes(3)
	return h
}
