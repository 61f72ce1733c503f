package mpegts

import (
	"bytes"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"lockstep/internal/media/bitstream"
)

// seiMessage returns a reader at the start of the first message of a kind, if some SEI messages have one.
func seiMessage(messages []byte, wanted int) (h bitstream.Reader, found bool) {
	const more = 255
	for h = headerOf(messages); !h.Failed(); {
		var kind, size int
		for _, field := range []*int{&kind, &size} {
			for b := more; b == more; *field += b {
				b = h.Int(8)
			}
		}
		if kind == wanted {
			return h, !h.Failed()
		}
		h.Skip(8 * size)
	}
	return h, false
}

// PreferredTransfer returns the transfer function that a keyframe's SEI puts in place of its parameter set's, or 0.
// Such a message holds until a keyframe that starts a new sequence, and it also reports whether this one does.
func (u Unit) PreferredTransfer() (transfer int, starts bool) {
	const alternativeTransfer, idr, sei = 147, 5, 6
	_, data, _ := bytes.Cut(u.Data, startCode)
	for piece := range bytes.SplitSeq(data, startCode) {
		var messages []byte
		switch {
		case len(piece) < 3:
		case u.Stream.IsH264():
			if starts = starts || piece[0]&31 == idr; piece[0]&31 == sei {
				messages = piece[1:]
			}
		case u.Stream.IsHEVC():
			kind := h265.NALUType(piece[0] >> 1)
			if starts = starts || h265.NALUType_BLA_W_LP <= kind && kind <= h265.NALUType_IDR_N_LP; kind == h265.NALUType_PREFIX_SEI_NUT {
				messages = piece[2:]
			}
		}
		if h, found := seiMessage(messages, alternativeTransfer); found {
			transfer = h.Int(8)
		}
	}
	if transfer == unstated {
		transfer = 0
	}
	return transfer, starts
}
