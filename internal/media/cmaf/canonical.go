package cmaf

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

const (
	// delayBox is our own box, in a track's udta, for Init.Delay.
	delayBox = "late"
	// tenBitSlateBox is another, which is empty, for Init.TenBitSlate.
	tenBitSlateBox = "sl10"

	maxAudioConfig = 100 // bytes of an AudioSpecificConfig

	// The fields of a sample entry, before its boxes.
	videoEntryFields, audioEntryFields = 78, 28
)

// keptBoxes are those of a sample entry, beside the codec's own, that change what is seen or heard:
// cropping, HDR mastering and light levels, Dolby Vision, and the places of loudspeakers.
var keptBoxes = []string{"clap", "mdcv", "clli", "amve", "dvcC", "dvvC", "chnl"}

// Canonical rewrites an init segment with only what a decoder and a manifest need, so that two which
// mean the same are the same bytes. Dates, names, bitrates, sample defaults and the edit list go; the
// track gets number 1, and the given timescale and Delay.
func Canonical(segment []byte, timescale, delay int64) ([]byte, error) {
	in, err := ParseInit(segment)
	if err != nil {
		return nil, err
	}
	return rewritten(segment, in, timescale, delay)
}

// Restated is Canonical, but gives pictures another colour, or states none.
func Restated(segment []byte, timescale, delay int64, colour Colour) ([]byte, error) {
	in, err := ParseInit(segment)
	if err != nil {
		return nil, err
	}
	in.Colour = colour
	return rewritten(segment, in, timescale, delay)
}

func rewritten(segment []byte, in Init, timescale, delay int64) ([]byte, error) {
	if in.Kind == Text {
		return TextInit(in.Codec, timescale), nil
	}
	entry, _ := firstBox(optionalBox(segment, "moov", "trak", "mdia", "minf", "stbl", "stsd")[8:])
	header := trackHeader{timescale: timescale, language: in.Language, delay: delay}
	w := new(writer)
	if in.Kind == Audio {
		if len(in.Config) > maxAudioConfig {
			return nil, fmt.Errorf("the audio configuration has %d bytes; expected at most %d", len(in.Config), maxAudioConfig)
		}
		header.handler = "soun"
		w.init(header, func() { w.canonicalAudio(in, entry) })
		return w.out, nil
	}

	boxes := entry.Body[videoEntryFields:]
	code, config, err := canonicalVideoConfig(in)
	header.tenBitSlate = code == "hvcC" && err == nil && 8+config[hevcLumaDepthAt]&7 == 10
	across, down := pixelShape(boxes)
	header.handler, header.width, header.height = "vide", min(in.Width*int(across)/int(down), math.MaxUint16), in.Height
	w.init(header, func() {
		w.videoEntry(entry.Type.String(), in.Width, in.Height, func() {
			w.box(code, func() { w.bytes(config...) })
			w.colour(in.Colour)
			if across != down {
				w.words("pasp", across, down)
			}
			w.keep(boxes)
		})
	})
	return w.out, err
}

func (w *writer) canonicalAudio(in Init, entry Box) {
	w.audioEntry(entry.Type.String(), in.Channels, in.SampleRate, func() {
		switch {
		case in.Codec == "ac-3":
			w.box("dac3", func() { w.text(in.Config) })
		case in.Codec == "ec-3":
			w.box("dec3", func() { w.text(in.Config) })
		case in.Config == "":
			family, _ := strconv.ParseUint(strings.TrimPrefix(in.Codec, "mp4a."), 16, 8)
			w.esds(byte(family), nil)
		default:
			w.esds(mpeg4Audio, withoutNoSBR([]byte(in.Config)))
		}
		w.keep(entry.Body[audioEntryFields:])
	})
}

// withoutNoSBR drops the extension by which some encoders say that AAC-LC is only that. At 24 kHz and
// below it stays, since there a decoder that is not told assumes HE-AAC.
func withoutNoSBR(config []byte) []byte {
	const noSBR, highestCoreRate = "\x56\xe5\x00", 24000
	if len(config) == 2+len(noSBR) && string(config[2:]) == noSBR && aacRates[config[0]&7<<1|config[1]>>7] > highestCoreRate {
		return config[:2]
	}
	return config
}

func (w *writer) keep(boxes []byte) {
	for _, code := range keptBoxes {
		if body := optionalBox(boxes, code); body != nil {
			w.box(code, func() { w.bytes(body...) })
		}
	}
}

// pixelShape returns a pixel's width and height, in lowest terms.
func pixelShape(boxes []byte) (across, down uint32) {
	pasp := open(boxes, "pasp")
	if across, down = pasp.u32(), pasp.u32(); across == 0 || down == 0 {
		return 1, 1
	}
	a, b := across, down
	for b != 0 {
		a, b = b, a%b
	}
	return across / a, down / a
}

func canonicalVideoConfig(in Init) (code string, config []byte, err error) {
	if in.Family() == "HEVC" {
		config, err = canonicalHEVC([]byte(in.Config))
		return "hvcC", config, err
	}
	config, err = canonicalAVC([]byte(in.Config))
	return "avcC", config, err
}

// units reads n NAL units, each after its length.
func (r *reader) units(n int) (units [][]byte) {
	for ; n > 0 && r.err == nil; n-- {
		units = append(units, r.take(int(r.u16())))
	}
	return units
}

// canonicalAVC sets the reserved bits of an avcC, and the last fields of High profile, which some muxers leave out.
func canonicalAVC(avcC []byte) ([]byte, error) {
	const high, eightBit420 = 100, "\xfd\xf8\xf8\x00"
	r, w := reader{box: typeOf("avcC"), rest: avcC}, writer{}
	w.bytes(r.take(4)...)
	w.bytes(r.u8() | 0xfc)
	sps := r.units(int(r.u8() & 0x1f))
	w.bytes(0xe0 | byte(len(sps)))
	w.units(sps...)
	pps := r.units(int(r.u8()))
	w.bytes(byte(len(pps)))
	w.units(pps...)
	switch profile := w.out[1]; {
	case profile == high:
		w.text(eightBit420)
	case profile > high:
		w.bytes(r.rest...)
	}
	return w.out, r.err
}

// The fields of an hvcC before its arrays of NAL units, and the types of unit that matter here.
const (
	hevcFields                = 22
	hevcLumaDepthAt           = 17
	hevcSPSType, hevcSEIType  = 33, 39
	hevcFrameRateAt, unitType = 19, 0x3f
)

// canonicalHEVC drops the frame rate of an hvcC, and the SEI in which an encoder writes its version and options.
func canonicalHEVC(hvcC []byte) ([]byte, error) {
	const unregisteredUserData = 5
	r, w := reader{box: typeOf("hvcC"), rest: hvcC}, writer{}
	w.bytes(r.take(hevcFields)...)
	if r.err != nil {
		return nil, r.err
	}
	clear(w.out[hevcFrameRateAt:][:2])
	w.out[hevcFields-1] &= 0x3f // whether that rate is constant
	w.bytes(0)
	for range r.u8() {
		kind := r.u8()
		units := slices.DeleteFunc(r.units(int(r.u16())), func(unit []byte) bool {
			return kind&unitType == hevcSEIType && len(unit) > 2 && unit[2] == unregisteredUserData
		})
		if len(units) > 0 {
			w.out[hevcFields]++
			w.bytes(kind)
			w.u16(uint16(len(units)))
			w.units(units...)
		}
	}
	return w.out, r.err
}
