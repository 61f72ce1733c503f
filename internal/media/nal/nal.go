// Package nal writes the units that H.264 and HEVC samples are made of.
package nal

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// Writer appends one NAL unit bit by bit, after its 4-byte length.
type Writer struct {
	out     []byte
	start   int    // of the length
	pending uint64 // the low count bits are not in out yet
	count   int
	escaped int // out has its emulation prevention up to here
}

// LengthSize is the bytes in the length before each unit.
const LengthSize = 4

// Begin starts a unit with the first byte of its header.
func Begin(dst []byte, header byte) Writer {
	return Writer{out: append(dst, 0, 0, 0, 0, header), start: len(dst), escaped: len(dst) + LengthSize}
}

// Bits writes the low count bits of value, at most 56.
func (n *Writer) Bits(value uint64, count int) {
	if n.count+count > 64 {
		n.flush()
	}
	n.pending, n.count = n.pending<<(count&63)|value, n.count+count
}

// flush moves the whole bytes of pending to out.
func (n *Writer) flush() {
	n.out = binary.BigEndian.AppendUint64(n.out, n.pending<<(64-n.count))[:len(n.out)+n.count/8]
	n.count %= 8
}

// Golomb writes each value as an unsigned exponential-Golomb code.
func (n *Writer) Golomb(values ...int) {
	for _, v := range values {
		n.Bits(uint64(v+1), 2*bits.Len(uint(v+1))-1)
	}
}

// Bytes writes whole bytes.
func (n *Writer) Bytes(b []byte) {
	for _, c := range b {
		n.Bits(uint64(c), 8)
	}
}

// Repeat writes a byte that is not zero count times.
func (n *Writer) Repeat(b byte, count int) {
	const settled = 2 // after so many, each further one adds the same byte to out
	for range min(count, settled) {
		n.Bits(uint64(b), 8)
	}
	if n.flush(); count > settled {
		n.escape()
		n.out = AppendRepeated(n.out, n.out[len(n.out)-1], count-settled)
		n.escaped = len(n.out)
	}
}

// escape puts a 3 between two zero bytes and a byte below 4. The last byte of out must not be zero.
func (n *Writer) escape() {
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

// End writes the stop bit, emulation prevention and the length, and returns the extended slice.
func (n *Writer) End() []byte {
	n.Bits(1<<(7-n.count%8), 8-n.count%8)
	n.flush()
	n.escape()
	binary.BigEndian.PutUint32(n.out[n.start:], uint32(len(n.out)-n.start-LengthSize))
	return n.out
}

// Aligned writes what add appends. Only whole bytes may have been written so far, and none by Bits.
func (n *Writer) Aligned(add func([]byte) []byte) { n.out = add(n.out) }

// AppendRepeated appends a byte count times.
func AppendRepeated(dst []byte, b byte, count int) []byte {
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

// AppendUnits appends NAL units to a sample, each after its 4-byte length.
func AppendUnits(sample []byte, units ...[]byte) []byte {
	for _, unit := range units {
		sample = append(binary.BigEndian.AppendUint32(sample, uint32(len(unit))), unit...)
	}
	return sample
}
