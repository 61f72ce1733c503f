// Package cmaf reads and writes the ISO base media boxes of a CMAF track: one init segment, then
// media segments made of chunks, each a moof and an mdat.
//
// The parsers take bytes from the network. They never panic, do work in proportion to their input,
// and skip boxes that they do not know. Parsing a valid fragment allocates nothing.
package cmaf

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"strconv"
)

// Type is a box's four-character code.
type Type uint32

// The boxes found at the top level of a track.
const (
	Ftyp Type = 'f'<<24 | 't'<<16 | 'y'<<8 | 'p'
	Moov Type = 'm'<<24 | 'o'<<16 | 'o'<<8 | 'v'
	Styp Type = 's'<<24 | 't'<<16 | 'y'<<8 | 'p'
	Moof Type = 'm'<<24 | 'o'<<16 | 'o'<<8 | 'f'
	Mdat Type = 'm'<<24 | 'd'<<16 | 'a'<<8 | 't'
	Emsg Type = 'e'<<24 | 'm'<<16 | 's'<<8 | 'g'
	Mfra Type = 'm'<<24 | 'f'<<16 | 'r'<<8 | 'a'
)

// A box header is MinHeaderSize bytes, or MaxHeaderSize if it has a 64-bit size.
const (
	MinHeaderSize = 8
	MaxHeaderSize = 16
)

// ErrUnsupported marks a well-formed track of a kind or codec that is not carried (HTTP 415).
var ErrUnsupported = errors.New("unsupported media")

func typeOf(code string) Type {
	return Type(code[0])<<24 | Type(code[1])<<16 | Type(code[2])<<8 | Type(code[3])
}

// String returns the code with anything unprintable escaped, so that it is safe in a message.
func (t Type) String() string {
	quoted := strconv.QuoteToASCII(string(binary.BigEndian.AppendUint32(nil, uint32(t))))
	return quoted[1 : len(quoted)-1]
}

// BoxHeader is the start of a box.
type BoxHeader struct {
	Type       Type
	Size       int64 // of the whole box; at least HeaderSize
	HeaderSize int
}

// ReadBoxHeader reads the header at the start of b. It returns io.ErrUnexpectedEOF itself if b is
// too short to hold it, so a caller that streams can read more and ask again.
func ReadBoxHeader(b []byte) (BoxHeader, error) {
	if len(b) < MinHeaderSize {
		return BoxHeader{}, io.ErrUnexpectedEOF
	}
	h := BoxHeader{Type: Type(binary.BigEndian.Uint32(b[4:])), HeaderSize: MinHeaderSize}
	size := uint64(binary.BigEndian.Uint32(b))
	if size == 1 {
		if len(b) < MaxHeaderSize {
			return BoxHeader{}, io.ErrUnexpectedEOF
		}
		size, h.HeaderSize = binary.BigEndian.Uint64(b[MinHeaderSize:]), MaxHeaderSize
	}
	if size < uint64(h.HeaderSize) || size > math.MaxInt64/2 {
		return BoxHeader{}, fmt.Errorf("box %s has the impossible size %d", h.Type, size)
	}
	h.Size = int64(size)
	return h, nil
}

// Box is one whole box, within the bytes that it was read from.
type Box struct {
	Type  Type
	Bytes []byte // header included
	Body  []byte
}

// Boxes yields the boxes that fill b. If b is not whole boxes, the last thing yielded is an error.
func Boxes(b []byte) iter.Seq2[Box, error] {
	return func(yield func(Box, error) bool) {
		for len(b) > 0 {
			box, err := firstBox(b)
			if !yield(box, err) || err != nil {
				return
			}
			b = b[len(box.Bytes):]
		}
	}
}

func firstBox(b []byte) (Box, error) {
	h, err := ReadBoxHeader(b)
	if err != nil {
		return Box{}, fmt.Errorf("reading a box header: %w", err)
	}
	if h.Size > int64(len(b)) {
		return Box{}, fmt.Errorf("box %s claims %d bytes but only %d remain", h.Type, h.Size, len(b))
	}
	return Box{Type: h.Type, Bytes: b[:h.Size], Body: b[h.HeaderSize:h.Size]}, nil
}

// HasBrand reports whether a whole styp or ftyp box names brand, as major or as compatible.
func HasBrand(styp []byte, brand string) bool {
	box, err := firstBox(styp)
	if err != nil {
		return false
	}
	const minorVersionAt = 4
	for at := 0; at+4 <= len(box.Body); at += 4 {
		if at != minorVersionAt && string(box.Body[at:at+4]) == brand {
			return true
		}
	}
	return false
}

// optionalBox returns the body of the box at the end of a path, or nil if there is not exactly one.
func optionalBox(b []byte, path ...string) []byte {
	body, _ := descend(b, path...)
	return body
}

// descend follows a path of boxes down from b, each of which must occur exactly once, and returns
// the last one's body.
func descend(b []byte, path ...string) ([]byte, error) {
	for _, code := range path {
		want, count := typeOf(code), 0
		for box, err := range Boxes(b) {
			if err != nil {
				return nil, err
			}
			if box.Type == want {
				b = box.Body
				count++
			}
		}
		if count != 1 {
			return nil, fmt.Errorf("expected one %s box, found %d", want, count)
		}
	}
	return b, nil
}
