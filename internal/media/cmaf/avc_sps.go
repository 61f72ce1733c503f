package cmaf

import "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

// ReadSPS reads an H.264 sequence parameter set. Some cameras cut it short in its usability information. Decoders
// go by what they have read until then, and so does this.
func ReadSPS(unit []byte) (sps h264.SPS, ok bool) {
	if sps.Unmarshal(unit) == nil {
		return sps, true
	}
	v := sps.VUI
	if v == nil {
		return sps, false
	}
	const reserved = 0 // no primaries have this number, so they were not read
	v.ColourDescriptionPresentFlag = v.ColourDescriptionPresentFlag && v.ColourPrimaries != reserved
	v.BitstreamRestriction = nil
	return sps, true
}
