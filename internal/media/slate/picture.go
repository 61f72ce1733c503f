package slate

import (
	"errors"

	"github.com/zeebo/xxh3"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/cmaf"
)

// MaxPictureBytes bounds a Picture, since the plan and each presentation record hold one whole.
const MaxPictureBytes = 128 << 10

// Picture is an operator's own slate, coded ahead for each of a channel's renditions. Packagers only copy its frames, so their bytes
// depend on no library. It is a released format. The zero Picture is none.
type Picture string

// Rendition is a Picture in one size and codec.
type Rendition struct {
	Width, Height int64
	HEVC          bool
	Frames        []string // in the order shown; the first is a keyframe, and carries its parameter sets
}

const pictureVersion, mostRenditions = 1, 64

func codeRenditions(c *codec.Coder, all *[]Rendition) {
	version := uint8(pictureVersion)
	codec.Uint(c, &version)
	c.Check(version == pictureVersion, "its version is unknown")
	codec.Slice(c, all, mostRenditions, func(c *codec.Coder, r *Rendition) {
		codec.Int(c, &r.Width)
		codec.Int(c, &r.Height)
		codec.Bool(c, &r.HEVC)
		codec.Slice(c, &r.Frames, MaxPictureBytes, codec.Bytes[string])
	})
}

// NewPicture packs some renditions, after a checksum, since people copy the result about as text.
func NewPicture(all []Rendition) Picture {
	var body, head codec.Coder
	codeRenditions(&body, &all)
	codec.Fixed(&head, new(xxh3.Hash(body.Buf)))
	return Picture(append(head.Buf, body.Buf...))
}

// Renditions is the inverse of NewPicture.
func (p Picture) Renditions() (all []Rendition, err error) {
	var sum uint64
	c := codec.Reader([]byte(p))
	if codec.Fixed(c, &sum); len(p) > MaxPictureBytes || sum != xxh3.Hash(c.Buf) {
		return nil, errors.New("it is too long, or is not whole")
	}
	codeRenditions(c, &all)
	return all, c.Err()
}

// Showing returns the track's slate with a picture in place of grey, if that has a rendition which suits the track.
// Pictures have 8 bits and no HDR. The init segment stays as it is.
func (t Track) Showing(p Picture) Track {
	if p == "" || t.Like.TenBitSlate || isHDR(t.Like.Colour) {
		return t
	}
	all, _ := p.Renditions() // the plan takes only those that are whole
	for _, r := range all {
		if r.Width == int64(t.Width) && r.Height == int64(t.Height) && r.HEVC == t.isHEVC() && (t.shown == nil || len(r.Frames) > len(t.shown.Frames)) {
			t.shown = &r
		}
	}
	return t
}

func isHDR(c cmaf.Colour) bool {
	const pq, hlg = 16, 18
	return c.Transfer == pq || c.Transfer == hlg
}

// ownFrames returns so many frames of the operator's picture, or nil if it has too few.
func (t Track) ownFrames(count int) (frames [][]byte) {
	if t.shown == nil || len(t.shown.Frames) < count {
		return nil
	}
	for _, frame := range t.shown.Frames[:count] {
		frames = append(frames, []byte(frame))
	}
	return frames
}
