// Package codec writes and reads the binary fields of messages and log records. One function
// describes a layout for both directions, so the two cannot drift apart.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
)

var errShort = errors.New("input ends inside a field")

// Coder appends fields to a buffer or reads them from one. A reader keeps its first error and then
// leaves every further field untouched, so a layout reads straight down and is checked once.
type Coder struct {
	Buf     []byte // what has been written, or what is left to read
	Version uint8  // of the input, if that is an older format whose layouts differ; otherwise 0
	reading bool
	err     error
}

// Reader returns a Coder that reads b. The zero Coder writes.
func Reader(b []byte) *Coder { return &Coder{Buf: b, reading: true} }

// Err returns the first error.
func (c *Coder) Err() error { return c.err }

// More reports whether there is input left and no error.
func (c *Coder) More() bool { return c.err == nil && len(c.Buf) > 0 }

// Check fails a reader unless ok.
func (c *Coder) Check(ok bool, what string) {
	if !ok && c.reading && c.err == nil {
		c.err = errors.New(what)
	}
}

func (c *Coder) take(n int) []byte {
	if c.err == nil && n > len(c.Buf) {
		c.err = errShort
	}
	if c.err != nil {
		return nil
	}
	b := c.Buf[:n]
	c.Buf = c.Buf[n:]
	return b
}

// Uint codes a number in as few bytes as it needs.
func Uint[T ~uint8 | ~uint32 | ~uint64](c *Coder, v *T) {
	if !c.reading {
		c.Buf = binary.AppendUvarint(c.Buf, uint64(*v))
		return
	}
	x, n := binary.Uvarint(c.Buf)
	c.Check(n > 0 && uint64(T(x)) == x, "number is cut short or too large")
	if c.err == nil {
		*v, c.Buf = T(x), c.Buf[n:]
	}
}

// Int codes a signed number in as few bytes as it needs.
func Int[T ~int64](c *Coder, v *T) {
	zigzag := uint64(*v<<1) ^ uint64(*v>>63)
	Uint(c, &zigzag)
	if c.reading {
		*v = T(zigzag>>1) ^ -T(zigzag&1)
	}
}

// Fixed codes a hash or a random id in eight bytes.
func Fixed(c *Coder, v *uint64) {
	if !c.reading {
		c.Buf = binary.LittleEndian.AppendUint64(c.Buf, *v)
	} else if b := c.take(8); b != nil {
		*v = binary.LittleEndian.Uint64(b)
	}
}

// Bool codes a flag.
func Bool(c *Coder, v *bool) {
	var b uint8
	if *v {
		b = 1
	}
	Uint(c, &b)
	if c.reading {
		*v = b != 0
	}
}

// Bytes codes a length and that many bytes. A reader makes its own copy.
func Bytes[T ~string | ~[]byte](c *Coder, v *T) {
	n := uint32(len(*v))
	Uint(c, &n)
	if !c.reading {
		c.Buf = append(c.Buf, *v...)
	} else if b := c.take(int(n)); b != nil {
		*v = T(string(b))
	}
}

// Slice codes a length of at most limit, and each element.
func Slice[S ~[]T, T any](c *Coder, v *S, limit int, each func(*Coder, *T)) {
	n := uint32(len(*v))
	Uint(c, &n)
	if c.reading {
		if c.err == nil && int(n) > min(limit, len(c.Buf)) {
			c.err = fmt.Errorf("a list of %d is longer than its input or than %d", n, limit)
		}
		if c.err != nil {
			return
		}
		*v = make(S, n)
	}
	for i := range *v {
		each(c, &(*v)[i])
	}
}

// Reading reports whether c reads.
func (c *Coder) Reading() bool { return c.reading }

// Array codes bytes whose number both sides know.
func Array(c *Coder, v []byte) {
	if c.reading {
		copy(v, c.take(len(v)))
	} else {
		c.Buf = append(c.Buf, v...)
	}
}
