package transcoder

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/nal"
	"lockstep/internal/plan/config"
)

// captions carries a feed's A/53 captions round ffmpeg to one track. Through it, those of every picture that a
// lower rate leaves out would go with the picture. The older forms, which only ffmpeg reads, are left to it.
type captions struct {
	waiting []caption // in the order shown
	seen    bool
}

type caption struct {
	shown      time.Duration
	constructs []byte
}

func (c *captions) add(shown time.Duration, constructs []byte) {
	at := len(c.waiting)
	for at > 0 && c.waiting[at-1].shown > shown {
		at--
	}
	c.waiting, c.seen = slices.Insert(c.waiting, at, caption{shown, constructs}), true
}

// into returns a sample with the captions that are shown in [from, to). It forgets those, and any that no B-frame can still be for.
func (c *captions) into(sample []byte, codec config.Codec, from, to time.Duration) []byte {
	if !c.seen {
		return sample
	}
	var constructs []byte
	c.waiting = slices.DeleteFunc(c.waiting, func(w caption) bool {
		isDue := from <= w.shown && w.shown < to
		if isDue {
			constructs = append(constructs, w.constructs...)
		}
		return isDue || w.shown < from-leap
	})
	return withCaptions(sample, codec, constructs)
}

// withCaptions replaces a sample's captions, which are SEI units before its first slice.
func withCaptions(sample []byte, codec config.Codec, constructs []byte) (out []byte) {
	const registeredUserData, mostConstructs = 4, 31
	sei, isSlice := []byte{6}, func(first byte) bool { return first&31 == 1 || first&31 == 5 }
	if codec == config.HEVC {
		sei, isSlice = []byte{39 << 1, 1}, func(first byte) bool { return first>>1 < 32 }
	}
	for len(sample) > nal.LengthSize {
		kind, size := sample[nal.LengthSize], min(nal.LengthSize+int(binary.BigEndian.Uint32(sample)), len(sample))
		if isSlice(kind) {
			break
		}
		if kind != sei[0] || !bytes.Contains(sample[:size], []byte(mpegts.CaptionsMark)) {
			out = append(out, sample[:size]...)
		}
		sample = sample[size:]
	}
	for some := range slices.Chunk(constructs, 3*mostConstructs) {
		// ATSC's codes of country and provider come first, and a byte of marker bits last.
		payload := slices.Concat([]byte("\xb5\x00\x31"+mpegts.CaptionsMark), []byte{0xc0 | byte(len(some)/3), 0xff}, some, []byte{0xff})
		unit := nal.Begin(out, sei[0])
		unit.Bytes(sei[1:])
		unit.Bytes(append([]byte{registeredUserData, byte(len(payload))}, payload...))
		out = unit.End()
	}
	return append(out, sample...)
}
