package mpegts

import (
	"bytes"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"lockstep/internal/media/bitstream"
	"lockstep/internal/media/nal"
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

// seiKinds has the HEVC messages in which ffmpeg checks the size, and those that decoding depends on.
var seiKinds = map[int]struct {
	leastSize int
	decodes   bool
}{
	1:   {0, true},   // picture timing, which tells fields from frames
	4:   {3, false},  // registered user data
	5:   {16, false}, // unregistered user data
	6:   {1, true},   // recovery point
	129: {1, true},   // active parameter sets
	132: {1, true},   // the decoded picture's hash
	137: {24, false}, // mastering display
	144: {4, false},  // content light level
	147: {1, false},  // alternative transfer
	148: {8, false},  // ambient light
}

// WithUsableSEI returns an HEVC unit without the SEI messages at which ffmpeg, which is told to end at any error, might end. What it
// refuses differs between versions, so it gets only those that decoding depends on. If the pictures are copied it gets all that are whole.
func (u Unit) WithUsableSEI(isCopied bool) Unit {
	if !u.Stream.IsHEVC() {
		return u
	}
	pieces, isChanged := bytes.Split(u.Data, startCode), false
	for i := len(pieces) - 2; i > 0; i-- { // the last may go on in the next unit, so it is not judged
		if len(pieces[i]) < 2 {
			continue
		}
		if kind := h265.NALUType(pieces[i][0] >> 1); kind != h265.NALUType_PREFIX_SEI_NUT && kind != h265.NALUType_SUFFIX_SEI_NUT {
			continue
		}
		switch usable, isAll := usableMessages(pieces[i][2:], isCopied); {
		case len(usable) == 0:
			pieces, isChanged = slices.Delete(pieces, i, i+1), true
		case !isAll:
			w := nal.Begin(nil, pieces[i][0])
			w.Bytes(slices.Concat(pieces[i][1:2], usable))
			pieces[i], isChanged = w.End()[nal.LengthSize:], true
		}
	}
	if isChanged {
		u.Data = bytes.Join(pieces, startCode)
	}
	return u
}

// usableMessages returns those of an SEI's payload, unescaped. There are none unless that is whole messages, and then its stop bit.
func usableMessages(escaped []byte, isCopied bool) (usable []byte, isAll bool) {
	const more, stop = 255, 0x80
	all := h264.EmulationPreventionRemove(bytes.TrimRight(escaped, "\x00"))
	rest := all
	for len(rest) > 1 {
		var kind, size int
		message := rest
		for _, field := range []*int{&kind, &size} {
			for b := more; b == more && len(rest) > 0; rest = rest[1:] {
				b = int(rest[0])
				*field += b
			}
		}
		rest = rest[min(size, len(rest)):]
		if known := seiKinds[kind]; size >= known.leastSize && (known.decodes || isCopied) {
			usable = append(usable, message[:len(message)-len(rest)]...)
		}
	}
	if len(rest) != 1 || rest[0] != stop {
		return nil, false
	}
	return usable, len(usable) == len(all)-1
}
