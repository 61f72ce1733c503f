package codec

import (
	"encoding/binary"
	"slices"
)

// Frame is a length and then some fields. A reader skips what it has not read by the frame's end, and
// Later tells it whether an older writer stopped sooner. So a later release may add fields at the end
// of any frame, and nodes of both releases still understand each other.
type Frame struct {
	start int    // a writer's: where the length goes
	after []byte // a reader's: what follows the frame
}

// BeginFrame starts a frame. Until EndFrame, a reader sees nothing beyond it.
func (c *Coder) BeginFrame() Frame {
	if !c.reading {
		c.Buf = append(c.Buf, 0)
		return Frame{start: len(c.Buf) - 1}
	}
	var length uint32
	Uint(c, &length)
	inside := c.take(int(length))
	f := Frame{after: c.Buf}
	c.Buf = inside
	return f
}

// EndFrame ends the innermost frame.
func (c *Coder) EndFrame(f Frame) {
	if c.reading {
		c.Buf = f.after
		return
	}
	var length [binary.MaxVarintLen64]byte
	n := binary.PutUvarint(length[:], uint64(len(c.Buf)-f.start-1))
	c.Buf = slices.Replace(c.Buf, f.start, f.start+1, length[:n]...)
}

// Later reports whether to code the fields that follow, which an older writer may have left out.
func (c *Coder) Later() bool { return !c.reading || c.More() }

// Optional codes a field that may be nil, and that an older writer may have left out.
func Optional[T any](c *Coder, field **T, code func(*T, *Coder)) {
	present := *field != nil
	if c.Later() {
		Bool(c, &present)
	}
	if present && c.reading {
		*field = new(T)
	}
	if present {
		code(*field, c)
	}
}
