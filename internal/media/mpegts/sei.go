package mpegts

import (
	"bytes"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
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

// WithoutFlawedSEI returns an HEVC unit without the SEI whose messages do not fit it. No picture needs those, but ffmpeg, which is
// told to end at any error, would end at each.
func (u Unit) WithoutFlawedSEI() Unit {
	isFlawed := func(nal []byte) bool {
		if len(nal) < 2 {
			return false
		}
		kind := h265.NALUType(nal[0] >> 1)
		return (kind == h265.NALUType_PREFIX_SEI_NUT || kind == h265.NALUType_SUFFIX_SEI_NUT) && !fitsMessages(nal[2:])
	}
	if !u.Stream.IsHEVC() {
		return u
	}
	// The last may go on in the next unit, so it is not judged.
	pieces := bytes.Split(u.Data, startCode)
	if last := len(pieces) - 1; last > 1 && slices.ContainsFunc(pieces[1:last], isFlawed) {
		u.Data = bytes.Join(slices.Concat(pieces[:1], slices.DeleteFunc(pieces[1:last], isFlawed), pieces[last:]), startCode)
	}
	return u
}

// fitsMessages reports whether an SEI's payload is whole messages, and then its stop bit.
func fitsMessages(escaped []byte) bool {
	const more, stop = 255, 0x80
	rest := h264.EmulationPreventionRemove(bytes.TrimRight(escaped, "\x00"))
	for len(rest) > 1 {
		var kind, size int
		for _, field := range []*int{&kind, &size} {
			for b := more; b == more && len(rest) > 0; rest = rest[1:] {
				b = int(rest[0])
				*field += b
			}
		}
		rest = rest[min(size, len(rest)):]
	}
	return len(rest) == 1 && rest[0] == stop
}
