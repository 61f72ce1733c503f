// Package slate makes what stands in for a gap: plain grey pictures or an operator's own, and silence, in the codec of the
// track that they interrupt. Every byte is a pure function of the track, the slot and that picture.
//
// A slate has its own init segment. Some players keep the first one that they saw, so a slate also
// decodes under the track's: pictures carry their parameter sets, with ids that encoders leave free.
package slate

import (
	"slices"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/h264"
	"lockstep/internal/media/nal"
	"lockstep/internal/media/timeline"
)

// Track is what a slate is made for.
type Track struct {
	Grid          timeline.Grid
	Width, Height int // 0 for sound
	// Like is any of the track's init segments. The zero Init stands for H.264 or stereo AAC.
	Like cmaf.Init
	// Plain asks for H.264 or stereo AAC that decodes only under the slate's own init segment. Like is ignored.
	// Caches hold these bytes from the first release, so they must never change.
	Plain bool

	late  int64      // ticks; only In and Following set it, since a slate that names no format is on time whatever it is like
	shown *Rendition // see Showing
}

// Delay returns how many ticks after its decode time each segment's presentation starts. The init segment does not state it.
func (t Track) Delay() int64 { return t.late }

// Init returns the init segment of the track's slates.
func (t Track) Init() []byte {
	switch {
	case t.Width == 0:
		return t.sound().init
	case t.isHEVC():
		return t.hevc().init(t.Grid.Timescale)
	}
	return t.h264().Init(t.Grid.Timescale)
}

// Segment returns a full-length segment for slot n, with the brand "slat".
func (t Track) Segment(n timeline.Slot) []byte {
	g := &t.Grid
	frames := t.ownFrames(int(g.Frames(n)))
	allAreSync := frames == nil && (t.Width == 0 || t.isHEVC())
	if frames == nil {
		frames = t.frames(n, int(g.Frames(n)))
	}
	chunk := cmaf.Chunk{
		Sequence: uint32(n), DecodeTime: g.Name(n), SampleDuration: g.FrameTicks,
		FirstIsSync: true, RestAreSync: allAreSync,
	}
	if t.late > 0 {
		chunk.Offsets = slices.Repeat([]int32{int32(t.Delay())}, len(frames))
	}
	for _, frame := range frames {
		chunk.Sizes = append(chunk.Sizes, uint32(len(frame)))
	}
	return append(cmaf.AppendChunkHeader(cmaf.AppendSegmentType(nil, "slat"), chunk), slices.Concat(frames...)...)
}

func (t Track) frames(n timeline.Slot, count int) [][]byte {
	switch {
	case t.Width == 0:
		return slices.Repeat([][]byte{t.sound().frame}, count)
	case t.isHEVC():
		f := t.hevc()
		frames := slices.Repeat([][]byte{f.grey()}, count)
		frames[0] = append(nal.AppendUnits(nil, f.parameterSets()...), frames[0]...)
		return frames
	}
	f := t.h264()
	var sets []byte
	if !t.Plain {
		sets = nal.AppendUnits(nil, f.SPS(), f.PPS())
	}
	frames := [][]byte{f.AppendGrey(sets, n, 0)}
	for position := 1; position < count; position++ {
		slice := f.BeginSlice(nil, n, position, 0)
		slice.Golomb(f.Blocks()) // all skipped
		frames = append(frames, slice.End())
	}
	return frames
}

func (t Track) isHEVC() bool { return !t.Plain && t.Like.Codec != "" && t.Like.Family() == "HEVC" }

func (t Track) hevc() hevc { return hevc{t.Width, t.Height, t.Grid.Rate, t.Like.TenBitSlate} }

func (t Track) h264() h264.Format {
	f := h264.Format{Width: t.Width, Height: t.Height, Rate: t.Grid.Rate}
	if !t.Plain {
		f.SequenceID, f.PictureID = 31, 255
	}
	return f
}
