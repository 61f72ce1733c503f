// Package object is the archive's format: what each object is called and what it holds. Both are
// pure functions of a channel's configuration and outcomes, so every region writes the same bytes
// with no coordination. docs/archive.md describes the format for readers of an archive.
//
// An index is an ISO BMFF "free" box, which players skip. All numbers are big-endian:
//
//	u32 size, "free", "LKAR", u16 version, u16 tracks
//	u64 fingerprint, u64 span, u64 from, u64 to
//	rows: u64 slots, then for each track u32 size and 16 bytes of digest (all zero for a gap)
//	u64 XXH3-64 of everything before
package object

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
)

const (
	version    = 1
	magic      = "freeLKAR"
	headBytes  = 48
	valueBytes = 20
	sumBytes   = 8

	// MaxIndexBytes is more than any span and ladder that the configuration allows can need.
	MaxIndexBytes = 16 << 20
)

// ErrDamaged marks bytes that are not what was written.
var ErrDamaged = errors.New("damaged")

// Index is the outcome of every slot in [From, To): either one span, or a run of spans that hold
// nothing but gaps. It is never changed once made.
type Index struct {
	Fingerprint uint64
	Span        int64 // slots in a whole span
	From, To    timeline.Slot
	Rows        []outcome.Row // as Append makes them
}

// Append adds the part of rows that lies in [from, to) to dst, in the one form that an index
// allows: no holders, and neighbouring rows of gaps merged.
func Append(dst, rows []outcome.Row, from, to timeline.Slot) []outcome.Row {
	for _, row := range rows {
		row.From, row.To = max(row.From, from), min(row.To, to)
		if row.From >= row.To {
			continue
		}
		if last := len(dst) - 1; last >= 0 && dst[last].To == row.From && Blank(row) && Blank(dst[last]) {
			dst[last].To = row.To
			continue
		}
		if slices.ContainsFunc(row.Tracks, func(c outcome.Choice) bool { return c != outcome.Choice{Value: c.Value} }) {
			row.Tracks = slices.Clone(row.Tracks)
			for i := range row.Tracks {
				row.Tracks[i] = outcome.Choice{Value: row.Tracks[i].Value}
			}
		}
		dst = append(dst, row)
	}
	return dst
}

// Blank reports whether every track of a row has a gap.
func Blank(row outcome.Row) bool {
	return !slices.ContainsFunc(row.Tracks, func(c outcome.Choice) bool { return !c.IsGap() })
}

// Blank reports whether the index holds only gaps. Such an index has no track objects.
func (x *Index) Blank() bool { return len(x.Rows) == 1 && Blank(x.Rows[0]) }

// Tracks returns how many tracks each row has.
func (x *Index) Tracks() int { return len(x.Rows[0].Tracks) }

// Check reports rows that do not cover [From, To) exactly once, or are not as Append makes them.
func (x *Index) Check() error {
	if x.Span < 1 || x.From < 0 || x.To > MaxSlot || len(x.Rows) == 0 || x.Tracks() == 0 {
		return fmt.Errorf("no index covers slots %d to %d in spans of %d", x.From, x.To, x.Span)
	}
	next := x.From
	for i, row := range x.Rows {
		switch {
		case row.From != next || row.To <= row.From || len(row.Tracks) != x.Tracks():
			return fmt.Errorf("slot %d has no row", next)
		case !Blank(row) && row.To != row.From+1:
			return fmt.Errorf("the row of slot %d has media for several slots", next)
		case i > 0 && Blank(row) && Blank(x.Rows[i-1]):
			return fmt.Errorf("the gap at slot %d is split", next)
		}
		next = row.To
	}
	if next != x.To {
		return fmt.Errorf("the rows end at slot %d, not %d", next, x.To)
	}
	return nil
}

func encodedSize(rows, tracks int) int { return headBytes + rows*(8+tracks*valueBytes) + sumBytes }

// Encode returns the index's bytes.
func (x *Index) Encode() []byte {
	size := encodedSize(len(x.Rows), x.Tracks())
	b := binary.BigEndian.AppendUint32(make([]byte, 0, size), uint32(size))
	b = append(b, magic...)
	b = binary.BigEndian.AppendUint16(b, version)
	b = binary.BigEndian.AppendUint16(b, uint16(x.Tracks()))
	for _, n := range []uint64{x.Fingerprint, uint64(x.Span), uint64(x.From), uint64(x.To)} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	for _, row := range x.Rows {
		b = binary.BigEndian.AppendUint64(b, uint64(row.To-row.From))
		for _, c := range row.Tracks {
			b = append(binary.BigEndian.AppendUint32(b, c.Size), c.Digest[:]...)
		}
	}
	return binary.BigEndian.AppendUint64(b, xxh3.Hash(b))
}

// Decode reads the index at the start of b, and returns what follows it.
func Decode(b []byte) (x *Index, rest []byte, err error) {
	be := binary.BigEndian
	if len(b) < headBytes+sumBytes || string(b[4:12]) != magic {
		return nil, nil, fmt.Errorf("%w: it does not start with an index", ErrDamaged)
	}
	size := int64(be.Uint32(b))
	if size < headBytes+sumBytes || size > int64(len(b)) || be.Uint64(b[size-sumBytes:]) != xxh3.Hash(b[:size-sumBytes]) {
		return nil, nil, fmt.Errorf("%w: the index does not match its checksum", ErrDamaged)
	}
	if v := be.Uint16(b[12:]); v != version {
		return nil, nil, fmt.Errorf("the index has format version %d, and this release reads %d", v, version)
	}
	x = &Index{Fingerprint: be.Uint64(b[16:]), Span: int64(be.Uint64(b[24:])), From: int64(be.Uint64(b[32:])), To: int64(be.Uint64(b[40:]))}
	tracks, rows := int(be.Uint16(b[14:])), b[headBytes:size-sumBytes]
	rowBytes := 8 + tracks*valueBytes
	if len(rows)%rowBytes != 0 {
		return nil, nil, fmt.Errorf("%w: the index ends inside a row", ErrDamaged)
	}
	choices := make([]outcome.Choice, len(rows)/rowBytes*tracks)
	x.Rows = make([]outcome.Row, 0, len(rows)/rowBytes)
	for next := x.From; len(rows) > 0; rows, choices = rows[rowBytes:], choices[tracks:] {
		row := outcome.Row{From: next, To: next + int64(be.Uint64(rows)), Tracks: choices[:tracks:tracks]}
		for i := range row.Tracks {
			value := rows[8+i*valueBytes:]
			row.Tracks[i].Value = outcome.Value{Size: be.Uint32(value), Digest: outcome.Digest(value[4:])}
		}
		x.Rows, next = append(x.Rows, row), row.To
	}
	if err := x.Check(); err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return x, b[size:], nil
}
