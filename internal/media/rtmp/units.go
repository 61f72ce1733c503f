package rtmp

import "bytes"

var startCode = []byte{0, 0, 1}

// ParameterSets returns those in a configuration of H.264 or HEVC, and how many bytes state each NAL unit's length in its frames.
// That is 0 if it does not say.
func (t Tag) ParameterSets() (sets [][]byte, lengthSize int) {
	const beforeAVC, beforeHEVC = 4, 21
	if hasStartCodes(t.Data) {
		return splitAtStartCodes(t.Data), 0
	}
	f := fields{rest: t.Data}
	read := func(count int) {
		for ; count > 0 && !f.isShort; count-- {
			if set := f.take(f.number(2)); len(set) > 0 {
				sets = append(sets, set)
			}
		}
	}
	if t.Codec == H264 {
		f.take(beforeAVC)
	} else {
		f.take(beforeHEVC)
	}
	if lengthSize = f.number(1)&3 + 1; f.isShort {
		return nil, 0
	}
	if t.Codec == H264 {
		read(f.number(1) & 31)
		read(f.number(1))
		return sets, lengthSize
	}
	for range f.number(1) {
		f.take(1) // their kind, which each states too
		read(f.number(2))
	}
	return sets, lengthSize
}

// Units returns the NAL units of a frame, and false if it is damaged. ffmpeg sends start codes for lengths if it has no configuration.
func (t Tag) Units(lengthSize int) (units [][]byte, ok bool) {
	f := fields{rest: t.Data}
	for len(f.rest) > lengthSize { // any less is padding
		if unit := f.take(f.number(lengthSize)); len(unit) > 0 {
			units = append(units, unit)
		}
	}
	if f.isShort && hasStartCodes(t.Data) {
		return splitAtStartCodes(t.Data), true
	}
	return units, !f.isShort
}

func hasStartCodes(data []byte) bool {
	return bytes.HasPrefix(data, startCode) || len(data) > 0 && data[0] == 0 && bytes.HasPrefix(data[1:], startCode)
}

func splitAtStartCodes(data []byte) (units [][]byte) {
	for unit := range bytes.SplitSeq(data, startCode) {
		if unit = bytes.TrimRight(unit, "\x00"); len(unit) > 0 {
			units = append(units, unit)
		}
	}
	return units
}
