package cmaf

import "bytes"

// AsHVC1 returns an init segment of hev1 as one of hvc1, which is the only code of HEVC that Apple's players take.
// Its hvcC must have all of the stream's parameter sets. Any other init segment is returned as it is.
func AsHVC1(segment []byte) []byte {
	const entryAt, codeAt, complete = 8, 4, 0x80
	renamed := bytes.Clone(segment)
	stsd := optionalBox(renamed, "moov", "trak", "mdia", "minf", "stbl", "stsd")
	entry, err := firstBox(stsd[min(entryAt, len(stsd)):])
	if err != nil || entry.Type != typeOf("hev1") || len(entry.Body) < videoEntryFields {
		return segment
	}
	copy(stsd[entryAt+codeAt:], "hvc1")
	hvcC := open(entry.Body[videoEntryFields:], "hvcC")
	hvcC.take(hevcFields)
	for arrays := hvcC.u8(); arrays > 0 && hvcC.err == nil && len(hvcC.rest) > 0; arrays-- {
		hvcC.take(1)[0] |= complete
		hvcC.units(int(hvcC.u16()))
	}
	return renamed
}
