package hevc

import (
	"math/bits"

	"lockstep/internal/media/bitstream"
)

// RangeLPS is the share of the less likely value, by state and by quarter of the range (table 9-46).
var RangeLPS = [63][4]uint8{
	{128, 176, 208, 240}, {128, 167, 197, 227}, {128, 158, 187, 216}, {123, 150, 178, 205}, {116, 142, 169, 195}, {111, 135, 160, 185},
	{105, 128, 152, 175}, {100, 122, 144, 166}, {95, 116, 137, 158}, {90, 110, 130, 150}, {85, 104, 123, 142}, {81, 99, 117, 135},
	{77, 94, 111, 128}, {73, 89, 105, 122}, {69, 85, 100, 116}, {66, 80, 95, 110}, {62, 76, 90, 104}, {59, 72, 86, 99},
	{56, 69, 81, 94}, {53, 65, 77, 89}, {51, 62, 73, 85}, {48, 59, 69, 80}, {46, 56, 66, 76}, {43, 53, 63, 72},
	{41, 50, 59, 69}, {39, 48, 56, 65}, {37, 45, 54, 62}, {35, 43, 51, 59}, {33, 41, 48, 56}, {32, 39, 46, 53},
	{30, 37, 43, 50}, {29, 35, 41, 48}, {27, 33, 39, 45}, {26, 31, 37, 43}, {24, 30, 35, 41}, {23, 28, 33, 39},
	{22, 27, 32, 37}, {21, 26, 30, 35}, {20, 24, 29, 33}, {19, 23, 27, 31}, {18, 22, 26, 30}, {17, 21, 25, 28},
	{16, 20, 23, 27}, {15, 19, 22, 25}, {14, 18, 21, 24}, {14, 17, 20, 23}, {13, 16, 19, 22}, {12, 15, 18, 21},
	{12, 14, 17, 20}, {11, 14, 16, 19}, {11, 13, 15, 18}, {10, 12, 15, 17}, {10, 12, 14, 16}, {9, 11, 13, 15},
	{9, 11, 12, 14}, {8, 10, 12, 14}, {8, 9, 11, 13}, {7, 9, 11, 12}, {7, 9, 10, 12}, {7, 8, 10, 11},
	{6, 8, 9, 11}, {6, 7, 9, 10}, {6, 7, 8, 9},
}

// AfterLPS is the state that follows the less likely value (table 9-47).
var AfterLPS = [63]uint8{
	0, 0, 1, 2, 2, 4, 4, 5, 6, 7, 8, 9, 9, 11, 11, 12, 13, 13, 15, 15, 16, 16, 18, 18, 19, 19, 21, 21, 22, 22, 23, 24,
	24, 25, 26, 26, 27, 27, 28, 29, 29, 30, 30, 30, 31, 32, 32, 33, 33, 33, 34, 34, 35, 35, 35, 36, 36, 36, 37, 37, 37, 38, 38,
}

// longestRun is the most plain bits that may be read at once, and more than any value's suffix has.
const longestRun = 16

// decoder is the arithmetic decoder (9.3.4.3). Past the end of its data it reads zeros.
type decoder struct {
	data     []byte
	next     int    // byte
	span     uint64 // of 9 bits
	value    uint64 // the offset within that, and then the bits read ahead
	ahead    int
	contexts contexts
	broken   bool // it has met what no encoder writes
}

// start begins at a byte of the data.
func (d *decoder) start(at int) {
	d.next, d.span, d.value, d.ahead = at, 510, 0, -9
	if d.refill(); d.value>>d.ahead >= d.span {
		d.broken, d.value = true, 0
	}
}

func (d *decoder) refill() {
	for range 4 {
		if d.value <<= 8; d.next < len(d.data) {
			d.value |= uint64(d.data[d.next])
		}
		d.next++
	}
	d.ahead += 32
}

// bin decodes one with a context.
func (d *decoder) bin(context int) bool {
	c := d.contexts[context]
	state, likelier := c>>1, c&1
	rare := uint64(RangeLPS[state][d.span>>6&3])
	span, is := d.span-rare, likelier == 1
	if scaled := span << (d.ahead & 63); d.value < scaled {
		d.contexts[context] = min(state+1, 62)<<1 | likelier
	} else {
		d.value, span, is = d.value-scaled, rare, !is
		d.contexts[context] = AfterLPS[state]<<1 | likelier ^ uint8(count(state == 0))
	}
	d.widen(span)
	return is
}

func (d *decoder) widen(span uint64) {
	shift := 9 - bits.Len64(span)
	if d.span, d.ahead = span<<(shift&63), d.ahead-shift; d.ahead < longestRun {
		d.refill()
	}
}

// plain decodes bins that have no context.
func (d *decoder) plain(count int) int {
	if count > longestRun {
		d.broken = true
		return 0
	}
	d.ahead -= count
	scaled := d.span << (d.ahead & 63)
	value := d.value / scaled
	if d.value -= value * scaled; d.ahead < longestRun {
		d.refill()
	}
	return int(value)
}

// ones counts plain ones up to a zero, or until there are so many.
func (d *decoder) ones(most int) (count int) {
	for count < most && d.plain(1) == 1 {
		count++
	}
	return count
}

// golomb decodes an exponential-Golomb code of some order.
func (d *decoder) golomb(order int) int {
	ones := d.ones(longestRun + 1)
	return (1<<ones-1)<<order + d.plain(ones+order)
}

// ends decodes a bin that may end the arithmetic code. If it does, it returns the byte that comes next.
func (d *decoder) ends() (next int, ended bool) {
	if d.value < (d.span-2)<<d.ahead {
		d.widen(d.span - 2)
		return 0, false
	}
	r := bitstream.New(d.data)
	r.Skip(8*d.next - d.ahead - 1) // the last bit that was read is the one that stops it
	d.broken = !r.Align() || d.broken
	return len(d.data) - len(r.Rest()), true
}

// failed reports whether the data has turned out not to be a slice's.
func (d *decoder) failed() bool { return d.broken || 8*d.next-d.ahead > 8*len(d.data) }
