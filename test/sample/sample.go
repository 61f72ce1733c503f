// Package sample makes CMAF that a store takes for complete. Its frames are noise, and do not decode.
package sample

import (
	"math/rand/v2"
	"slices"
	"sync"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// MaxSize is the most bytes of frames that a Segment holds.
const MaxSize = 16 << 20

var noise = sync.OnceValue(func() []byte {
	b := make([]byte, 2*MaxSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
})

// Init returns an init segment that fits the track.
func Init(track *config.Track) []byte {
	if track.Kind == config.Audio {
		return cmaf.AAC{Timescale: track.Grid.Timescale, SampleRate: 48000, Channels: 2, Config: []byte{0x11, 0x90}}.Init()
	}
	sps, pps := []byte{0x67, 0x42, 0xc0, 0x1e, 0xda, 0x02, 0x80, 0xf6, 0x40}, []byte{0x68, 0xce, 0x3c, 0x80}
	return cmaf.AVC{Timescale: track.Grid.Timescale, Width: track.Width, Height: track.Height, SPS: sps, PPS: pps}.Init()
}

// Segment describes one copy of a slot. Equal Segments have equal bytes.
type Segment struct {
	Track *config.Track
	Slot  timeline.Slot
	Size  int // of the frames, to within a byte for each
	Seed  uint64
}

// Bytes returns the whole copy, as one chunk.
func (s Segment) Bytes() []byte { return s.Chunks(1)[0] }

// Chunks returns the copy in n chunks, which must be no more than its frames.
func (s Segment) Chunks(n int) [][]byte {
	grid := &s.Track.Grid
	first, frames := grid.FirstFrame(s.Slot), int(grid.Frames(s.Slot))
	frameSize := max(s.Size/frames, 1)
	data := noise()[rand.New(rand.NewPCG(s.Seed, uint64(s.Slot))).IntN(MaxSize):]

	isSound := s.Track.Kind == config.Audio
	chunks := make([][]byte, n)
	chunks[0] = cmaf.AppendSegmentType(nil)
	for i := range chunks {
		from, to := frames*i/n, frames*(i+1)/n
		chunks[i] = cmaf.AppendChunkHeader(chunks[i], cmaf.Chunk{
			Sequence: uint32(first + int64(from) + 1), DecodeTime: grid.DecodeTime(first + int64(from)), SampleDuration: grid.FrameTicks,
			Sizes: slices.Repeat([]uint32{uint32(frameSize)}, to-from), FirstIsSync: i == 0 || isSound, RestAreSync: isSound,
		})
		chunks[i] = append(chunks[i], data[from*frameSize:to*frameSize]...)
	}
	return chunks
}
