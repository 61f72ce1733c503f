package picture

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// nal appends one H.264 NAL unit bit by bit, after its 4-byte length.
type nal struct {
	out     []byte
	start   int    // of the length
	pending uint64 // the low count bits are not in out yet
	count   int
	escaped int // out has its emulation prevention up to here
}

const nalLengthSize = 4

func beginNAL(dst []byte, header byte) nal {
	return nal{out: append(dst, 0, 0, 0, 0, header), start: len(dst), escaped: len(dst) + nalLengthSize}
}

// bits writes the low count bits of value, at most 56.
func (n *nal) bits(value uint64, count int) {
	if n.count+count > 64 {
		n.flush()
	}
	n.pending, n.count = n.pending<<(count&63)|value, n.count+count
}

// flush moves the whole bytes of pending to out.
func (n *nal) flush() {
	n.out = binary.BigEndian.AppendUint64(n.out, n.pending<<(64-n.count))[:len(n.out)+n.count/8]
	n.count %= 8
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
	if n.flush(); count > settled {
		n.escape()
		n.out = appendRepeated(n.out, n.out[len(n.out)-1], count-settled)
		n.escaped = len(n.out)
	}
}

// escape puts a 3 between two zero bytes and a byte below 4. The last byte of out must not be zero.
func (n *nal) escape() {
	const ones, lowBits = 0x0101010101010101, 0x0303030303030303
	out := binary.LittleEndian.AppendUint64(n.out, math.MaxUint64)
	for at := n.escaped; at < len(out)-8; {
		// A byte of this is zero where such three bytes start. The last two cannot tell.
		word := binary.LittleEndian.Uint64(out[at:])
		word |= word>>8 | word&^lowBits>>16 | 0xffff<<48
		if zeros := (word - ones) &^ word & (ones << 7); zeros == 0 {
			at += 6
		} else {
			at += bits.TrailingZeros64(zeros)/8 + 2
			out = slices.Insert(out, at, 3)
		}
	}
	n.out = out[:len(out)-8]
}

// end writes the stop bit, emulation prevention and the length, and returns the extended slice.
func (n *nal) end() []byte {
	n.bits(1<<(7-n.count%8), 8-n.count%8)
	n.flush()
	n.escape()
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
