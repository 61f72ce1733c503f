package mpegts

import (
	"bytes"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// CaptionsMark opens the captions in a picture's user data (ATSC A/53, part 4).
const CaptionsMark = "GA94\x03"

// Captions returns the CEA-608 and CEA-708 data of a picture, three bytes for each construct.
func (u Unit) Captions() (constructs []byte) {
	const h264SEI, hevcSEI, mpegUserData = 6, 39, 0xb2
	for piece := range bytes.SplitSeq(u.Data, startCode) {
		switch t := u.Stream.Type; {
		case len(piece) == 0:
			continue
		case t == typeH264 && piece[0]&31 == h264SEI, t == typeHEVC && piece[0]>>1&63 == hevcSEI:
			piece = h264.EmulationPreventionRemove(piece)
		case t != typeMPEG2 || piece[0] != mpegUserData:
			continue
		}
		for _, data := range bytes.Split(piece, []byte(CaptionsMark))[1:] {
			if len(data) >= 2 && data[0]&0x40 != 0 && len(data) >= 2+3*int(data[0]&31) {
				constructs = append(constructs, data[2:2+3*int(data[0]&31)]...)
			}
		}
	}
	return constructs
}
