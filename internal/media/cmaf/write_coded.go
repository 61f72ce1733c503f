package cmaf

// HEVC describes an HEVC track whose samples have 4-byte NAL lengths.
type HEVC struct {
	Timescale     int64
	Width, Height int
	Config        []byte // the body of the hvcC box
}

// Init returns the track's init segment.
func (v HEVC) Init() []byte {
	w := new(writer)
	w.init(trackHeader{handler: "vide", timescale: v.Timescale, width: v.Width, height: v.Height}, func() {
		w.videoEntry("hvc1", v.Width, v.Height, func() { w.box("hvcC", func() { w.bytes(v.Config...) }) })
	})
	return w.out
}

// Dolby describes an AC-3 track, or with Enhanced an E-AC-3 one.
type Dolby struct {
	Timescale  int64
	SampleRate int
	Enhanced   bool
	Config     []byte // the body of the dac3 or dec3 box
}

// Init returns the track's init segment.
func (d Dolby) Init() []byte {
	entry, config := "ac-3", "dac3"
	if d.Enhanced {
		entry, config = "ec-3", "dec3"
	}
	w := new(writer)
	w.init(trackHeader{handler: "soun", timescale: d.Timescale}, func() {
		w.audioEntry(entry, 2, d.SampleRate, func() { w.box(config, func() { w.bytes(d.Config...) }) })
	})
	return w.out
}
