package mpegts

import "bytes"

// CountFields counts those that start in a unit of pictures of this form. A frame is two, and a unit that only
// goes on with a picture has none. Until a form has been read, a unit with any has two.
func (f Form) CountFields(u Unit) int {
	_, data, _ := bytes.Cut(u.Data, startCode)
	fields := 0
	for piece := range bytes.SplitSeq(data, startCode) {
		fields += f.fieldsOf(u.Stream, piece)
	}
	if f.Width == 0 && fields > 0 {
		return 2
	}
	return max(fields, 0)
}

// fieldsOf returns what the bytes from one start code to the next add to that count.
func (f Form) fieldsOf(s *Stream, piece []byte) int {
	switch {
	case len(piece) < 4:
	case s.IsH264():
		return f.h264Fields(piece)
	case s.IsHEVC():
		if piece[0] < 64 && piece[0]&1 == 0 && piece[1] < 8 && piece[2] >= 0x80 { // a first slice, of the base layer
			return 2
		}
	case piece[0] == 0: // a picture's header
		return 2
	case isMPEG2Extension(piece) && piece[3]&3 != 3: // it says that the picture is one field
		return -1
	}
	return 0
}

// isMPEG2Extension reports whether a piece is the extension of a picture's header.
func isMPEG2Extension(piece []byte) bool { return piece[0] == 0xb5 && piece[1]>>4 == 8 }

// h264Fields returns how many fields the picture has that starts with this NAL unit, or 0 if none does.
func (f Form) h264Fields(nal []byte) int {
	const slice, idr = 1, 5
	if kind := nal[0] & 31; kind != slice && kind != idr || nal[1] < 0x80 {
		return 0
	}
	if f.fieldFlagAfter == 0 {
		return 2
	}
	h := h264Header(nal)
	if h.Failed() {
		return 0
	}
	h.Skip(f.fieldFlagAfter)
	if h.Int(1) == 1 || h.Failed() {
		return 1
	}
	return 2
}
