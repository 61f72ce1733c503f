package picture

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// nal appends one H.264 NAL unit bit by bit, after its 4-byte length, with emulation prevention.
type nal struct {
	out     []byte
	start   int    // of the length
	pending uint64 // the low count bits are not in out yet
	count   int
	zeros   int // zero bytes at the end of out
}

const nalLengthSize = 4

func beginNAL(dst []byte, header byte) nal {
	return nal{out: append(dst, 0, 0, 0, 0, header), start: len(dst)}
}

// bits writes the low count bits of value, at most 56.
func (n *nal) bits(value uint64, count int) {
	n.pending = n.pending<<count | value
	for n.count += count; n.count >= 8; {
		n.count -= 8
		b := byte(n.pending >> n.count)
		if n.zeros == 2 && b <= 3 {
			n.out, n.zeros = append(n.out, 3), 0
		}
		if n.zeros++; b != 0 {
			n.zeros = 0
		}
		n.out = append(n.out, b)
	}
}

// golomb writes each value as an unsigned exponential-Golomb code.
func (n *nal) golomb(values ...int) {
	for _, v := range values {
		n.bits(uint64(v+1), 2*bits.Len(uint(v+1))-1)
	}
}

func (n *nal) bytes(b []byte) {
	for _, c := range b {
		n.bits(uint64(c), 8)
	}
}

// repeat writes a byte that is not zero count times.
func (n *nal) repeat(b byte, count int) {
	const settled = 2 // after so many, each further one adds the same byte to out
	for range min(count, settled) {
		n.bits(uint64(b), 8)
	}
	if count > settled {
		n.out = appendRepeated(n.out, n.out[len(n.out)-1], count-settled)
	}
}

// end writes the stop bit and the length, and returns the extended slice.
func (n *nal) end() []byte {
	n.bits(1<<(7-n.count), 8-n.count)
	binary.BigEndian.PutUint32(n.out[n.start:], uint32(len(n.out)-n.start-nalLengthSize))
	return n.out
}

func appendRepeated(dst []byte, b byte, count int) []byte {
	start := len(dst)
	dst = slices.Grow(dst, count)[:start+count]
	run := dst[start:]
	const byHand = 16
	for i := range min(count, byHand) {
		run[i] = b
	}
	for done := byHand; done < count; done *= 2 {
		copy(run[done:], run[:done])
	}
	return dst
}
