package synthetic

import (
	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/media/timeline"
)

// Frames is the body of a synthetic encoder's segment. It holds only the frames' tokens, so a segment that is
// kept costs a few hundred bytes. Its media is made from them each time that it is sent.
type Frames struct {
	Tokens   []feed.Token // the slot's frames so far; feed.Missing for the holes of a short copy
	coder    *picture.Coder
	slot     timeline.Slot
	frames   int    // in the slot
	evidence []byte // a box that goes before the last chunk
}

// Pieces returns the number of frames.
func (f *Frames) Pieces() int { return len(f.Tokens) }

// AppendChunk appends the frames up to the end of a CMAF chunk.
func (f *Frames) AppendChunk(dst []byte, from int) ([]byte, int) {
	end := min(f.coder.ChunkEnd(from, f.frames), len(f.Tokens))
	if end == len(f.Tokens) {
		dst = append(dst, f.evidence...)
	}
	return f.coder.AppendFrames(dst, f.slot, from, f.Tokens[from:end]), end
}
