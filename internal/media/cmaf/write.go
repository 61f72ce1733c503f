package cmaf

import (
	"cmp"
	"encoding/binary"
)

// trackID is the number of the one track in everything written here.
const trackID = 1

// writer appends boxes to a slice.
type writer struct{ out []byte }

func (w *writer) bytes(b ...byte) { w.out = append(w.out, b...) }
func (w *writer) text(s string)   { w.out = append(w.out, s...) }
func (w *writer) zeros(n int)     { w.out = append(w.out, make([]byte, n)...) }

func (w *writer) u16(values ...uint16) {
	for _, v := range values {
		w.out = binary.BigEndian.AppendUint16(w.out, v)
	}
}

func (w *writer) u32(values ...uint32) {
	for _, v := range values {
		w.out = binary.BigEndian.AppendUint32(w.out, v)
	}
}

// box writes a box around whatever body writes.
func (w *writer) box(code string, body func()) {
	start := len(w.out)
	w.u32(0, uint32(typeOf(code)))
	body()
	binary.BigEndian.PutUint32(w.out[start:], uint32(len(w.out)-start))
}

// words writes a box whose body is 32-bit fields.
func (w *writer) words(code string, fields ...uint32) {
	w.box(code, func() { w.u32(fields...) })
}

// AppendSegmentType appends the styp box that starts a media segment, with any further brands.
func AppendSegmentType(dst []byte, brands ...string) []byte {
	w := writer{dst}
	w.box("styp", func() {
		w.text("cmfs\x00\x00\x00\x00cmfsmsdh")
		for _, brand := range brands {
			w.text(brand)
		}
	})
	return w.out
}

// Chunk describes consecutive samples of equal duration.
type Chunk struct {
	Track          uint32 // 0 for the number that this package's init segments give
	Sequence       uint32
	DecodeTime     int64
	SampleDuration int64
	Sizes          []uint32
	FirstIsSync    bool
	RestAreSync    bool

	Sync    []bool  // of each sample, in place of the two above; nil if they say it all
	Offsets []int32 // of each sample's composition time; nil if all are 0
}

// AppendChunkHeader appends a moof and the header of its mdat. The caller appends the samples.
func AppendChunkHeader(dst []byte, c Chunk) []byte {
	w := writer{dst}
	var dataOffsetAt int
	w.box("moof", func() {
		w.words("mfhd", 0, c.Sequence)
		w.box("traf", func() {
			w.words("tfhd", tfhdBaseIsMoof|tfhdDuration|tfhdFlags, cmp.Or(c.Track, trackID), uint32(c.SampleDuration), sampleFlags(c.RestAreSync))
			w.words("tfdt", 1<<24, uint32(c.DecodeTime>>32), uint32(c.DecodeTime))
			w.box("trun", func() { dataOffsetAt = w.run(c) })
		})
	})
	mdatSize := uint32(MinHeaderSize)
	for _, size := range c.Sizes {
		mdatSize += size
	}
	w.u32(mdatSize, uint32(Mdat))
	binary.BigEndian.PutUint32(w.out[dataOffsetAt:], uint32(len(w.out)-len(dst)))
	return w.out
}

// run writes the body of a trun, and returns where its data offset goes.
func (w *writer) run(c Chunk) (dataOffsetAt int) {
	const signedOffsets = 1 << 24
	flags := uint32(trunDataOffset | trunFirstFlags | trunSize)
	if c.Sync != nil {
		flags = trunDataOffset | trunFlags | trunSize
	}
	if c.Offsets != nil {
		flags |= signedOffsets | trunCompositionOffset
	}
	w.u32(flags, uint32(len(c.Sizes)))
	dataOffsetAt = len(w.out)
	w.u32(0)
	if c.Sync == nil {
		w.u32(sampleFlags(c.FirstIsSync))
	}
	for i, size := range c.Sizes {
		w.u32(size)
		if c.Sync != nil {
			w.u32(sampleFlags(c.Sync[i]))
		}
		if c.Offsets != nil {
			w.u32(uint32(c.Offsets[i]))
		}
	}
	return dataOffsetAt
}

func sampleFlags(sync bool) uint32 {
	if sync {
		return sampleIndependent
	}
	return sampleDependent | sampleNotSync
}
