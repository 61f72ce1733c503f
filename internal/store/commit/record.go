package commit

import (
	"sync"

	"lockstep/internal/base/codec"
)

// Framed is added to the kind of every record since version 2, whose fields are a codec.Frame. A file
// may hold records of both versions, since a checkpoint moves entries into its ledger unchanged.
const Framed uint8 = 64

// MaxList bounds the lists in a record.
const MaxList = 1 << 20

// Append adds a record to b.
func Append(b []byte, kind uint8, code func(*codec.Coder)) []byte {
	c := coders.Get().(*codec.Coder)
	defer coders.Put(c)
	c.Buf = append(b, Framed+kind)
	frame := c.BeginFrame()
	code(c)
	c.EndFrame(frame)
	b, c.Buf = c.Buf, nil
	return b
}

var coders = sync.Pool{New: func() any { return new(codec.Coder) }}
