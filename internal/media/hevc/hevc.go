// Package hevc tells whether HEVC pictures are whole, by reading the syntax of their slices to the end. It makes no samples.
//
// Any bytes decode as some picture, so ffmpeg takes a slice with a piece missing for a good one. But an arithmetic
// code that has lost its place hardly ever stops at both the slice's last block and its last bit.
// Numbers of clauses and tables are those of ITU-T H.265.
package hevc

import (
	"bytes"

	"lockstep/internal/media/bitstream"
)

// Verdict is what is known of some pictures.
type Verdict uint8

// The verdicts.
const (
	Whole Verdict = iota
	Damaged
	// Unknown pictures lack their parameter sets, or may use tools that are not read here: those of extensions.
	Unknown
)

// The types of NAL unit.
const (
	lastPlainSlice        = 9
	firstEntry, lastEntry = 16, 21
	firstIDR, lastIDR     = 19, 20
	sequenceSet, toolsSet = 33, 34
)

// Checker reads one stream.
type Checker struct {
	// MayBePadded lets any bytes follow the end of a slice. A slice that is cut short is still found, but one with a hole may not be.
	MayBePadded bool

	sequences [16]*sequence
	tools     [64]*tools
	picture   picture
	unescaped []byte
}

// Check takes the stream's next access units, one or more, with start codes.
func (c *Checker) Check(units []byte) Verdict {
	verdict, p := Whole, &c.picture
	p.order, p.done = p.order[:0], 0
	_, units, _ = bytes.Cut(units, []byte{0, 0, 1})
	for unit := range bytes.SplitSeq(units, []byte{0, 0, 1}) {
		if len(unit) < 2 || unit[0]&1 != 0 || unit[1]>>3 != 0 {
			continue // it is of another layer, which ffmpeg passes over too
		}
		switch kind := int(unit[0] >> 1); {
		case kind == sequenceSet:
			id, s := readSequence(c.open(unit))
			c.sequences[id] = s
		case kind == toolsSet:
			id, t := readTools(c.open(unit))
			c.tools[id] = t
		case verdict == Whole && (kind <= lastPlainSlice || firstEntry <= kind && kind <= lastEntry):
			verdict = c.segment(kind, c.open(unit))
		}
	}
	if verdict == Whole && (p.done == 0 || !p.isComplete()) {
		return Damaged
	}
	return verdict
}

// open returns a reader of a unit's payload, without the bytes that keep it from looking like a start code.
func (c *Checker) open(unit []byte) *bitstream.Reader {
	c.unescaped = c.unescaped[:0]
	for rest, found := unit[2:], true; found; {
		var before []byte
		before, rest, found = bytes.Cut(rest, []byte{0, 0, 3})
		if c.unescaped = append(c.unescaped, before...); found {
			c.unescaped = append(c.unescaped, 0, 0)
		}
	}
	return new(bitstream.New(c.unescaped))
}

// segment reads a slice segment, which must go on just where the one before ended.
func (c *Checker) segment(kind int, r *bitstream.Reader) Verdict {
	p, opens := &c.picture, r.Flag()
	r.Skip(count(kind >= firstEntry))
	t := c.tools[r.UpTo(63)]
	if t == nil || c.sequences[t.sequenceID] == nil {
		return Unknown
	}
	if opens != p.isComplete() || opens && !p.begin(c.sequences[t.sequenceID], t) {
		return Damaged
	}
	p.tools = t
	dependent := !opens && t.dependentSlices && r.Flag()
	if b := p.order[p.done]; !opens && r.Int(indexBits(len(p.order))) != b.y*p.columns()+b.x {
		return Damaged
	}
	if !dependent {
		p.header = readHeader(r, p.sequence, t, firstIDR <= kind && kind <= lastIDR)
	}
	if !endHeader(r, t) || !p.readSegment(r.Rest(), dependent, c.MayBePadded) {
		return Damaged
	}
	return Whole
}
