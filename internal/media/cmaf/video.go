package cmaf

import (
	"bytes"
	"fmt"
	"math/bits"
)

// readVideoEntry reads a VisualSampleEntry (ISO/IEC 14496-12, 12.1.3).
func (in *Init) readVideoEntry(entry Box) (err error) {
	r := reader{box: entry.Type, rest: entry.Body}
	r.take(24)
	in.Kind, in.Width, in.Height = Video, int(r.u16()), int(r.u16())
	r.take(50)
	if r.err != nil {
		return r.err
	}
	var parameters string
	switch entry.Type.String() {
	case "avc1", "avc3":
		parameters, err = avcParameters(open(r.rest, "avcC"))
		in.Config = string(optionalBox(r.rest, "avcC"))
		in.Colour = avcColour([]byte(in.Config))
	case "hvc1", "hev1":
		parameters, err = hevcParameters(open(r.rest, "hvcC"))
		in.Config = string(optionalBox(r.rest, "hvcC"))
		in.Colour, in.ColourWasMissed = hevcColour([]byte(in.Config))
	default:
		err = fmt.Errorf("%w: video codec %s; expected H.264 or HEVC, unencrypted", ErrUnsupported, entry.Type)
	}
	if stated := boxColour(r.rest); stated != (Colour{}) {
		in.Colour, in.ColourWasMissed = stated, false
	}
	in.Codec, in.Vision = entry.Type.String()+parameters, readVision(entry.Type, r.rest)
	return err
}

func avcParameters(avcC reader) (string, error) {
	profileAndLevel := avcC.u32() & 0xffffff
	return fmt.Sprintf(".%06x", profileAndLevel), avcC.err
}

// hevcParameters follows ISO/IEC 14496-15, E.3.
func hevcParameters(hvcC reader) (string, error) {
	hvcC.u8()
	profile, compatible, constraints, level := hvcC.u8(), hvcC.u32(), hvcC.take(6), hvcC.u8()
	space, tier := [...]string{"", "A", "B", "C"}[profile>>6], "LH"[profile>>5&1]
	text := fmt.Sprintf(".%s%d.%X.%c%d", space, profile&0x1f, bits.Reverse32(compatible), tier, level)
	for _, c := range bytes.TrimRight(constraints, "\x00") {
		text += fmt.Sprintf(".%X", c)
	}
	return text, hvcC.err
}
