package cmaf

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
	w := new(writer)
	mediaHeader := func() { w.words("vmhd", 1, 0, 0) }
	w.init(trackHeader{"vide", v.Timescale, v.Width, v.Height, 0}, mediaHeader, func() {
		w.box("avc1", func() {
			w.u32(0, 1, 0, 0, 0, 0) // data reference 1
			w.u16(uint16(v.Width), uint16(v.Height))
			w.u32(72<<16, 72<<16, 0) // dots an inch
			w.u16(1)                 // frames in a sample
			w.zeros(32)              // compressor's name
			w.u16(24, 0xffff)        // colour depth
			w.box("avcC", func() {
				w.bytes(1, v.SPS[1], v.SPS[2], v.SPS[3], 0xff, 0xe1) // 4-byte lengths, one SPS
				w.u16(uint16(len(v.SPS)))
				w.bytes(v.SPS...)
				w.bytes(1)
				w.u16(uint16(len(v.PPS)))
				w.bytes(v.PPS...)
			})
		})
	})
	return w.out
}

// Init returns the track's init segment.
func (a AAC) Init() []byte {
	w := new(writer)
	mediaHeader := func() { w.words("smhd", 0, 0) }
	w.init(trackHeader{"soun", a.Timescale, 0, 0, 1 << 8}, mediaHeader, func() {
		w.box("mp4a", func() {
			w.u32(0, 1, 0, 0) // data reference 1
			w.u16(uint16(a.Channels), 16, 0, 0)
			w.u32(uint32(a.SampleRate) << 16)
			w.box("esds", func() {
				size := byte(len(a.Config))
				w.u32(0)
				w.bytes(streamDescriptor, 23+size, 0, 0, 0)
				w.bytes(decoderDescriptor, 15+size, mpeg4Audio, 0x15) // an audio stream
				w.zeros(11)                                           // buffer size and bitrates are not stated
				w.bytes(specificDescriptor, size)
				w.bytes(a.Config...)
				w.bytes(layerDescriptor, 1, 2)
			})
		})
	})
	return w.out
}

type trackHeader struct {
	handler       string
	timescale     int64
	width, height int
	volume        uint16 // 8.8 fixed point
}

var identityMatrix = []uint32{1 << 16, 0, 0, 0, 1 << 16, 0, 0, 0, 1 << 30}

// init writes ftyp and a moov with empty sample tables, no dates and no edit list.
func (w *writer) init(t trackHeader, mediaHeader, sampleEntry func()) {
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
				w.u16(t.volume, 0)
				w.u32(identityMatrix...)
				w.u32(uint32(t.width)<<16, uint32(t.height)<<16)
			})
			w.box("mdia", func() { w.media(t, mediaHeader, sampleEntry) })
		})
		w.box("mvex", func() { w.words("trex", 0, trackID, 1, 0, 0, 0) })
	})
}

func (w *writer) media(t trackHeader, mediaHeader, sampleEntry func()) {
	const undeterminedLanguage = 0x55c4 << 16
	w.words("mdhd", 0, 0, 0, uint32(t.timescale), 0, undeterminedLanguage)
	w.box("hdlr", func() {
		w.u32(0, 0, uint32(typeOf(t.handler)), 0, 0, 0)
		w.text("Lockstep\x00")
	})
	w.box("minf", func() {
		mediaHeader()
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
