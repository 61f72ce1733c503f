package cmaf

import (
	"encoding/binary"
	"fmt"
)

// The codecs of subtitles, as RFC 6381 spells them. IMSC is taken to be of its text profile.
const (
	WebVTT = "wvtt"
	IMSC   = "stpp.ttml.im1t"
)

func (in *Init) readTextEntry(entry Box) error {
	switch in.Kind = Text; entry.Type {
	case typeOf("wvtt"):
		in.Codec = WebVTT
	case typeOf("stpp"):
		in.Codec = IMSC
	default:
		return fmt.Errorf("%w: subtitles of type %s; expected wvtt or stpp", ErrUnsupported, entry.Type)
	}
	return nil
}

// TextInit returns the init segment of subtitles. It holds nothing of an encoder's, so a track has one
// for life, which is known before any subtitle has come.
func TextInit(codec string, timescale int64) []byte {
	w := new(writer)
	if codec == WebVTT {
		w.init(trackHeader{handler: "text", timescale: timescale}, func() {
			w.box("wvtt", func() {
				w.u32(0, 1) // data reference 1
				w.box("vttC", func() { w.text("WEBVTT") })
			})
		})
		return w.out
	}
	w.init(trackHeader{handler: "subt", timescale: timescale}, func() {
		w.box("stpp", func() {
			w.u32(0, 1)
			w.text("http://www.w3.org/ns/ttml\x00\x00\x00") // no schema, and no images or fonts
			w.box("mime", func() { w.text("\x00\x00\x00\x00application/ttml+xml;codecs=im1t\x00") })
		})
	})
	return w.out
}

// TextSegment returns a segment of consecutive samples, each of its own duration.
func TextSegment(sequence uint32, samples []Sample) []byte {
	w := writer{AppendSegmentType(nil)}
	moofAt, dataOffsetAt := len(w.out), 0
	w.box("moof", func() {
		w.words("mfhd", 0, sequence)
		w.box("traf", func() {
			w.words("tfhd", tfhdBaseIsMoof|tfhdFlags, trackID, sampleIndependent)
			w.words("tfdt", 1<<24, uint32(samples[0].DecodeTime>>32), uint32(samples[0].DecodeTime))
			w.box("trun", func() {
				w.u32(trunDataOffset|trunDuration|trunSize, uint32(len(samples)), 0)
				dataOffsetAt = len(w.out) - 4
				for _, s := range samples {
					w.u32(uint32(s.Duration), uint32(len(s.Data)))
				}
			})
		})
	})
	binary.BigEndian.PutUint32(w.out[dataOffsetAt:], uint32(len(w.out)-moofAt+MinHeaderSize))
	w.box("mdat", func() {
		for _, s := range samples {
			w.bytes(s.Data...)
		}
	})
	return w.out
}

// AppendBox appends a box with that body.
func AppendBox(dst []byte, code string, body []byte) []byte {
	w := writer{dst}
	w.box(code, func() { w.bytes(body...) })
	return w.out
}
