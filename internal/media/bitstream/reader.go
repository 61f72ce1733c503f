// Package bitstream reads the fields of media headers that are not whole bytes.
package bitstream

import "github.com/bluenviron/mediacommon/v2/pkg/bits"

// anyCode bounds an exponential-Golomb code that has no limit of its own.
const anyCode = 1 << 30

// Reader reads fields, high bit first. Once one is past the end or out of range, it has failed and gives zeros.
// So a parser reads straight down, and checks once.
type Reader struct {
	data   []byte
	at     int // in bits
	failed bool
}

// New returns a reader at the start of data.
func New(data []byte) Reader { return Reader{data: data} }

// Failed reports whether any field could not be read.
func (r *Reader) Failed() bool { return r.failed }

// FailIf fails the reader for a reason of the caller's.
func (r *Reader) FailIf(bad bool) { r.failed = r.failed || bad }

// Left returns how many bits are still to be read.
func (r *Reader) Left() int {
	if r.failed {
		return 0
	}
	return max(8*len(r.data)-r.at, 0)
}

// Rest returns the data from the byte that has the next bit.
func (r *Reader) Rest() []byte { return r.data[min(r.at/8, len(r.data)):] }

// Skip passes over so many bits. If that is past the end, the next read fails.
func (r *Reader) Skip(count int) { r.at += count }

// Uint reads a field of up to 64 bits.
func (r *Reader) Uint(count int) uint64 {
	r.FailIf(r.at+count > 8*len(r.data))
	if r.failed || count == 0 {
		return 0
	}
	return bits.ReadBitsUnsafe(r.data, &r.at, count)
}

// Int reads a field of up to 31 bits.
func (r *Reader) Int(count int) int { return int(r.Uint(count)) }

// Flag reads one bit.
func (r *Reader) Flag() bool { return r.Uint(1) == 1 }

// Sub takes so many whole bytes, and returns a reader of them. It fails if there are too few.
func (r *Reader) Sub(count int) *Reader {
	r.FailIf(8*count > r.Left())
	if r.failed {
		return &Reader{failed: true}
	}
	inside := New(r.Rest()[:count])
	r.Skip(8 * count)
	return &inside
}

// UpTo reads an unsigned exponential-Golomb code, and fails if that is over most.
func (r *Reader) UpTo(most int) int {
	zeros := 0
	for !r.Flag() && !r.failed {
		zeros++
		r.FailIf(zeros > 30)
	}
	value := 1<<zeros - 1 + r.Int(zeros)
	r.FailIf(value > most)
	if r.failed {
		return 0
	}
	return value
}

// Signed reads a signed one.
func (r *Reader) Signed() int {
	code := r.UpTo(anyCode)
	if code%2 == 0 {
		return -code / 2
	}
	return (code + 1) / 2
}

// SkipCodes passes over codes of either kind.
func (r *Reader) SkipCodes(count int) {
	for range count {
		r.UpTo(anyCode)
	}
}

// Align reads a one and then zeros up to the next byte, and reports whether they were there.
func (r *Reader) Align() bool { return r.Flag() && r.Uint(-r.at&7) == 0 && !r.failed }
