package edition

import (
	"bytes"
	"fmt"

	"github.com/klauspost/compress/s2"

	"lockstep/internal/plan/config"
)

// Packed is a cluster file's text as one S2 block. A node keeps the text only to save it and hand it
// on, and nearly all of it repeats.
type Packed []byte

func pack(text []byte) Packed { return bytes.Clone(s2.EncodeBetter(nil, text)) }

// Text returns the file as it was written.
func (p Packed) Text() ([]byte, error) {
	if p.size() > config.MaxFileBytes {
		return nil, fmt.Errorf("the file is over the limit of %d MiB", config.MaxFileBytes>>20)
	}
	return s2.Decode(nil, p)
}

// size is the text's, or 0 if it is damaged.
func (p Packed) size() int {
	size, _ := s2.DecodedLen(p)
	return size
}
