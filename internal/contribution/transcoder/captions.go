package transcoder

import (
	"encoding/binary"
	"slices"
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/nal"
)

// captions carries a feed's closed captions round ffmpeg to one track. Through it, those of every picture
// that a lower rate leaves out would go with the picture.
type captions []caption // in the order shown

type caption struct {
	shown      time.Duration
	constructs []byte
}

func (c *captions) add(shown time.Duration, constructs []byte) {
	at := len(*c)
	for at > 0 && (*c)[at-1].shown > shown {
		at--
	}
	*c = slices.Insert(*c, at, caption{shown, constructs})
}

// take forgets all that is shown before to, and returns what is shown in [from, to).
func (c *captions) take(from, to time.Duration) (constructs []byte) {
	for ; len(*c) > 0 && (*c)[0].shown < to; *c = (*c)[1:] {
		if (*c)[0].shown >= from {
			constructs = append(constructs, (*c)[0].constructs...)
		}
	}
	return constructs
}

// withCaptions returns an H.264 sample with captions in SEI units before its first slice.
func withCaptions(sample, constructs []byte) []byte {
	const slice, idr, sei, registeredUserData, mostConstructs = 1, 5, 6, 4, 31
	if len(constructs) == 0 {
		return sample
	}
	at := 0
	for at+nal.LengthSize < len(sample) && sample[at+nal.LengthSize]&31 != slice && sample[at+nal.LengthSize]&31 != idr {
		at = min(at+nal.LengthSize+int(binary.BigEndian.Uint32(sample[at:])), len(sample))
	}
	out := slices.Clone(sample[:at])
	for some := range slices.Chunk(constructs, 3*mostConstructs) {
		// ATSC's codes of country and provider come first, and a byte of marker bits last.
		payload := slices.Concat([]byte("\xb5\x00\x31"+mpegts.CaptionsMark), []byte{0xc0 | byte(len(some)/3), 0xff}, some, []byte{0xff})
		unit := nal.Begin(out, sei)
		unit.Bytes(append([]byte{registeredUserData, byte(len(payload))}, payload...))
		out = unit.End()
	}
	return append(out, sample[at:]...)
}
