package mpegts

import "bytes"

var startCode = []byte{0, 0, 1}

// firstPicture reports whether the first picture in some bytes needs none before it, and whether they have enough of one to tell.
// The packet's own flag for that is optional, and broadcast H.264 may have no IDR picture for hours, so the picture's headers are read.
func firstPicture(streamType byte, data []byte) (key, found bool) {
	described := false // a sequence header or parameter set has come first
	for {
		_, data, _ = bytes.Cut(data, startCode)
		if len(data) < 3 {
			return false, false
		}
		switch streamType {
		case typeH264:
			const slice, idr, sps = 1, 5, 7
			kind := data[0] & 31
			if kind == slice || kind == idr {
				intra := data[1]>>4 == 0b1011 || data[1] == 0b10001000 // macroblock 0, and slice type 2 or 7
				return kind == idr || described && intra, true
			}
			described = described || kind == sps
		case typeHEVC:
			if kind := data[0] >> 1 & 63; kind < 32 {
				return 16 <= kind && kind <= 21, true
			}
		case typeMPEG1, typeMPEG2:
			const picture, sequence, intra = 0x00, 0xb3, 1
			if data[0] == picture {
				return described && data[2]>>3&7 == intra, true
			}
			described = described || data[0] == sequence
		default:
			return false, true
		}
	}
}

// endsSequence reports whether some bytes end with the code that follows the last picture of a sequence, or of the whole stream.
func endsSequence(streamType byte, data []byte) bool {
	endsWith := func(code ...byte) bool {
		rest, found := bytes.CutSuffix(bytes.TrimRight(data, "\x00"), code)
		return found && bytes.HasSuffix(rest, startCode)
	}
	switch streamType {
	case typeH264:
		return endsWith(10) || endsWith(11)
	case typeHEVC:
		return endsWith(36<<1, 1) || endsWith(37<<1, 1)
	case typeMPEG1, typeMPEG2:
		return endsWith(0xb7)
	}
	return false
}

// DecodesAfter reports whether a picture that follows a keyframe, and is shown before it, needs nothing older than that.
func (u Unit) DecodesAfter(key Unit) bool {
	switch u.Stream.Type {
	case typeHEVC:
		const radlN, radlR = 6, 7
		h := firstHeader(u.Data, func(b byte) bool { return b>>1&63 < 32 })
		return len(h) > 0 && (h[0]>>1&63 == radlN || h[0]>>1&63 == radlR)
	case typeH264:
		const slice, idr = 1, 5
		h := firstHeader(key.Data, func(b byte) bool { return b&31 == slice || b&31 == idr })
		return len(h) > 0 && h[0]&31 == idr
	}
	const group, closed = 0xb8, 0x40
	h := firstHeader(key.Data, func(b byte) bool { return b == group })
	return len(h) > 4 && h[4]&closed != 0
}

// firstHeader returns what follows the first start code whose next byte is wanted, or nothing.
func firstHeader(data []byte, wanted func(byte) bool) []byte {
	for {
		if _, data, _ = bytes.Cut(data, startCode); len(data) == 0 || wanted(data[0]) {
			return data
		}
	}
}
