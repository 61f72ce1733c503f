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
	case "hvc1", "hev1":
		parameters, err = hevcParameters(open(r.rest, "hvcC"))
	default:
		err = fmt.Errorf("%w: video codec %s; expected H.264 or HEVC, unencrypted", ErrUnsupported, entry.Type)
	}
	in.Codec = entry.Type.String() + parameters
	return err
}

// readAudioEntry reads an AudioSampleEntry (ISO/IEC 14496-12, 12.2.3).
func (in *Init) readAudioEntry(entry Box) (err error) {
	r := reader{box: entry.Type, rest: entry.Body}
	r.take(16)
	in.Kind, in.Channels = Audio, int(r.u16())
	r.take(6)
	in.SampleRate = int(r.u32() >> 16)
	if r.err != nil {
		return r.err
	}
	switch entry.Type.String() {
	case "mp4a":
		in.Codec, err = mpeg4AudioCodec(open(r.rest, "esds"))
	case "ac-3", "ec-3":
		in.Codec = entry.Type.String()
	default:
		err = fmt.Errorf("%w: audio codec %s; expected AAC, AC-3 or E-AC-3, unencrypted", ErrUnsupported, entry.Type)
	}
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

// The descriptors in an esds box (ISO/IEC 14496-1, 7.2.6).
const (
	streamDescriptor   = 3
	decoderDescriptor  = 4
	specificDescriptor = 5
	layerDescriptor    = 6

	mpeg4Audio = 0x40
)

func mpeg4AudioCodec(esds reader) (string, error) {
	esds.fullBox()
	esds.enterDescriptor(streamDescriptor)
	esds.u16()
	flags := esds.u8()
	if flags&0x80 != 0 { // depends on another stream
		esds.u16()
	}
	if flags&0x40 != 0 { // URL
		esds.take(int(esds.u8()))
	}
	if flags&0x20 != 0 { // clock reference stream
		esds.u16()
	}
	esds.enterDescriptor(decoderDescriptor)
	if family := esds.u8(); family != mpeg4Audio {
		return fmt.Sprintf("mp4a.%02X", family), esds.err
	}
	esds.take(12)
	esds.enterDescriptor(specificDescriptor)
	config := esds.u16()
	objectType := config >> 11
	if objectType == 31 { // escape
		objectType = 32 + config>>5&0x3f
	}
	return fmt.Sprintf("mp4a.40.%d", objectType), esds.err
}

// enterDescriptor steps over a descriptor's tag and its length of one to four bytes.
func (r *reader) enterDescriptor(tag uint8) {
	if found := r.u8(); found != tag && r.err == nil {
		r.err = fmt.Errorf("expected descriptor %d in box %s, found %d", tag, r.box, found)
	}
	for range 4 {
		if r.u8()&0x80 == 0 {
			return
		}
	}
}
