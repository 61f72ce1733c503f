package cmaf

import (
	"math"
	"strings"
)

// AVC describes an H.264 track whose samples have 4-byte NAL lengths.
type AVC struct {
	Timescale     int64
	Width, Height int
	SPS, PPS      []byte // NAL units of a profile below High
}

// AAC describes an AAC track.
type AAC struct {
	Timescale            int64
	SampleRate, Channels int
	Config               []byte // AudioSpecificConfig
}

// Init returns the track's init segment.
func (v AVC) Init() []byte {
	config := new(writer)
	config.bytes(1, v.SPS[1], v.SPS[2], v.SPS[3], 0xff, 0xe1) // 4-byte lengths, one SPS
	config.units(v.SPS)
	config.bytes(1)
	config.units(v.PPS)
	w := new(writer)
	w.init(trackHeader{handler: "vide", timescale: v.Timescale, width: v.Width, height: v.Height}, func() {
		w.videoEntry("avc1", v.Width, v.Height, func() {
			w.box("avcC", func() { w.bytes(config.out...) })
			w.colour(avcColour(config.out))
		})
	})
	return w.out
}

// Init returns the track's init segment.
func (a AAC) Init() []byte {
	w := new(writer)
	w.init(trackHeader{handler: "soun", timescale: a.Timescale}, func() {
		w.audioEntry("mp4a", a.Channels, a.SampleRate, func() { w.esds(mpeg4Audio, a.Config) })
	})
	return w.out
}

// units writes NAL units, each after its length.
func (w *writer) units(units ...[]byte) {
	for _, unit := range units {
		w.u16(uint16(len(unit)))
		w.bytes(unit...)
	}
}

func (w *writer) videoEntry(code string, width, height int, boxes func()) {
	w.box(code, func() {
		w.u32(0, 1, 0, 0, 0, 0) // data reference 1
		w.u16(uint16(width), uint16(height))
		w.u32(72<<16, 72<<16, 0) // dots an inch
		w.u16(1)                 // frames in a sample
		w.zeros(32)              // compressor's name
		w.u16(24, 0xffff)        // colour depth
		boxes()
	})
}

func (w *writer) audioEntry(code string, channels, rate int, boxes func()) {
	if rate > math.MaxUint16 {
		rate = 0 // only the codec's own box can say it
	}
	w.box(code, func() {
		w.u32(0, 1, 0, 0) // data reference 1
		w.u16(uint16(channels), 16, 0, 0, uint16(rate), 0)
		boxes()
	})
}

// esds takes a configuration of at most maxAudioConfig bytes, so that each length fits one byte.
func (w *writer) esds(family byte, config []byte) {
	specific := []byte(nil)
	if len(config) > 0 {
		specific = append([]byte{specificDescriptor, byte(len(config))}, config...)
	}
	w.box("esds", func() {
		w.u32(0)
		w.bytes(streamDescriptor, 21+byte(len(specific)), 0, 0, 0)
		w.bytes(decoderDescriptor, 13+byte(len(specific)), family, 0x15) // an audio stream
		w.zeros(11)                                                      // buffer size and bitrates are not stated
		w.bytes(specific...)
		w.bytes(layerDescriptor, 1, 2)
	})
}

const handlerName = "Lockstep\x00"

// IsRewritten reports whether an init segment is this package's work, as a canonical one is, and not an encoder's own.
func IsRewritten(segment []byte) bool {
	return strings.HasSuffix(string(optionalBox(segment, "moov", "trak", "mdia", "hdlr")), handlerName)
}

type trackHeader struct {
	handler       string
	timescale     int64
	width, height int // as shown
	language      string
	delay         int64
	tenBitSlate   bool
}

var identityMatrix = []uint32{1 << 16, 0, 0, 0, 1 << 16, 0, 0, 0, 1 << 30}

func (w *writer) ownBoxes(t trackHeader) {
	if t.delay != 0 {
		w.words(delayBox, uint32(t.delay))
	}
	if t.tenBitSlate {
		w.words(tenBitSlateBox)
	}
}

// init writes ftyp and a moov with empty sample tables, no dates and no edit list.
func (w *writer) init(t trackHeader, sampleEntry func()) {
	w.box("ftyp", func() { w.text("cmfc\x00\x00\x00\x00cmfciso6") })
	w.box("moov", func() {
		w.box("mvhd", func() {
			w.u32(0, 0, 0, uint32(t.timescale), 0, 1<<16, 1<<24, 0, 0) // normal rate and volume
			w.u32(identityMatrix...)
			w.zeros(24)
			w.u32(trackID + 1)
		})
		w.box("trak", func() {
			w.box("tkhd", func() {
				w.u32(7, 0, 0, trackID, 0, 0, 0, 0, 0) // enabled, in the movie and its preview
				if t.handler == "soun" {
					w.u16(1<<8, 0) // normal volume
				} else {
					w.u32(0)
				}
				w.u32(identityMatrix...)
				w.u32(uint32(t.width)<<16, uint32(t.height)<<16)
			})
			w.box("mdia", func() { w.media(t, sampleEntry) })
			if t.delay != 0 || t.tenBitSlate {
				w.box("udta", func() { w.ownBoxes(t) })
			}
		})
		w.box("mvex", func() { w.words("trex", 0, trackID, 1, 0, 0, 0) })
	})
}

func (w *writer) media(t trackHeader, sampleEntry func()) {
	letters := "und"
	if len(t.language) == len(letters) && strings.ToLower(t.language) == t.language {
		letters = t.language
	}
	w.words("mdhd", 0, 0, 0, uint32(t.timescale), 0, uint32(letters[0]&31)<<26|uint32(letters[1]&31)<<21|uint32(letters[2]&31)<<16)
	w.box("hdlr", func() {
		w.u32(0, 0, uint32(typeOf(t.handler)), 0, 0, 0)
		w.text(handlerName)
	})
	if t.language != "" && t.language != letters {
		w.box("elng", func() { w.text("\x00\x00\x00\x00" + t.language + "\x00") })
	}
	w.box("minf", func() {
		switch t.handler {
		case "soun":
			w.words("smhd", 0, 0)
		case "text":
			w.words("nmhd", 0)
		case "subt":
			w.words("sthd", 0)
		default:
			w.words("vmhd", 1, 0, 0)
		}
		w.box("dinf", func() {
			w.box("dref", func() {
				w.u32(0, 1)
				w.words("url ", 1) // the data is in this file
			})
		})
		w.box("stbl", func() {
			w.box("stsd", func() {
				w.u32(0, 1)
				sampleEntry()
			})
			w.words("stts", 0, 0)
			w.words("stsc", 0, 0)
			w.words("stsz", 0, 0, 0)
			w.words("stco", 0, 0)
		})
	})
}
