// Package object is the archive's format: what each object is called and what it holds. Both are
// pure functions of a channel's configuration and outcomes, so every region writes the same bytes
// with no coordination. docs/formats.md describes the format for readers of an archive.
//
// An index is an ISO BMFF "free" box, which players skip. All numbers are big-endian:
//
//	u32 size, "free", "LKAR", u16 version, u16 tracks
//	u64 fingerprint, u64 span, u64 from, u64 to
//	rows: u64 slots, then for each track a choice (of size 0 for a gap)
//	u64 XXH3-64 of everything before
//
// A choice is u32 size and 16 bytes of checksum. In version 2 there follow 21 bytes of digest, 21 of
// the init segment's digest, and u32 marks. cues.go, records.go and provenance.go have what version 3 adds. An index has the lowest version that can express it, so
// outcomes of the first release keep the bytes that it gave them.
package object

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

const (
	newestVersion = 3
	magic         = "freeLKAR"
	headBytes     = 48
	sumBytes      = 8

	// MaxIndexBytes is more than any span and ladder that the configuration allows can need.
	MaxIndexBytes = 64 << 20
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

// NewIndex returns the index of [from, to). It has a column for each track up to the last that any of
// its slots has, so it does not depend on what a node has heard of tracks to come.
func NewIndex(ch *config.Channel, span int64, from, to timeline.Slot, rows []outcome.Row) *Index {
	x := &Index{Fingerprint: ch.Fingerprint(), Span: ch.Slots(span), From: from, To: to, Rows: Append(nil, rows, from, to)}
	columns := 0
	for _, row := range x.Rows {
		columns = max(columns, len(row.Trimmed().Tracks))
	}
	for i, row := range x.Rows {
		x.Rows[i] = row.Trimmed().Padded(columns)
	}
	return x
}

// Append adds the part of rows that lies in [from, to) to dst, in the one form that an index
// allows: no holders, and neighbouring rows of gaps merged.
func Append(dst, rows []outcome.Row, from, to timeline.Slot) []outcome.Row {
	for _, row := range rows {
		row.From, row.To = max(row.From, from), min(row.To, to)
		if row.From >= row.To {
			continue
		}
		if last := len(dst) - 1; last >= 0 && dst[last].To == row.From && SameGap(dst[last], row) {
			dst[last].To = row.To
			continue
		}
		if slices.ContainsFunc(row.Tracks, func(c outcome.Choice) bool { return c.Holders != 0 || c.Marks&outcome.Unarchived != 0 }) {
			row.Tracks = slices.Clone(row.Tracks)
			for i := range row.Tracks {
				row.Tracks[i] = archived(row.Tracks[i])
			}
		}
		dst = append(dst, row)
	}
	return dst
}

// Compare returns the first slot of the index for which rows hold another outcome, if there is one.
// Otherwise it counts the segments on which they agree.
func (x *Index) Compare(rows []outcome.Row) (agreed int, at timeline.Slot, differ bool) {
	for _, ours := range x.Rows {
		for _, theirs := range rows {
			if theirs.To <= ours.From || ours.To <= theirs.From {
				continue
			}
			for track := range min(len(ours.Tracks), len(theirs.Tracks)) {
				if v := ours.Tracks[track].Value; v != theirs.Tracks[track].Value {
					return 0, max(ours.From, theirs.From), true
				} else if !v.IsGap() {
					agreed++
				}
			}
		}
	}
	return agreed, 0, false
}

// Blank reports whether every track of a row has a gap.
func Blank(row outcome.Row) bool {
	return !slices.ContainsFunc(row.Tracks, func(c outcome.Choice) bool { return !c.IsGap() })
}

// SameGap reports whether two rows are blank with the same marks, so that one row can stand for both.
func SameGap(a, b outcome.Row) bool {
	return Blank(a) && slices.EqualFunc(a.Trimmed().Tracks, b.Trimmed().Tracks, func(a, b outcome.Choice) bool { return archived(a) == archived(b) })
}

// Blank reports whether the index is a single run of gaps. Such an index has no track objects.
func (x *Index) Blank() bool { return len(x.Rows) == 1 && Blank(x.Rows[0]) }

// Rest returns the index less any slots before from, if it holds only gaps; otherwise all of it.
func (x *Index) Rest(from timeline.Slot) *Index {
	if x.From >= from || !x.Blank() {
		return x
	}
	rest := *x
	rest.From, rest.Rows = from, Append(nil, x.Rows, from, x.To)
	return &rest
}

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
		case i > 0 && SameGap(x.Rows[i-1], row):
			return fmt.Errorf("the gap at slot %d is split", next)
		}
		next = row.To
	}
	if next != x.To {
		return fmt.Errorf("the rows end at slot %d, not %d", next, x.To)
	}
	return nil
}

// choiceBytes is indexed by version.
var choiceBytes = [newestVersion + 1]int{1: 20, 2: 66, 3: 66}

// encodedSize returns the size of an index; or for the version with cues, the most that it can be.
func encodedSize(version uint16, rows, tracks int) int {
	if version == cuedVersion {
		return encodedSize(version-1, rows, tracks) + 4 + rows*(cueHeadBytes+outcome.MaxCues+recordEntryBytes+provenanceEntryBytes+tracks*keyframesEntryBytes)
	}
	return headBytes + rows*(8+tracks*choiceBytes[version]) + sumBytes
}

func (x *Index) version() uint16 {
	for _, row := range x.Rows {
		for _, c := range row.Tracks {
			if c != (outcome.Choice{Value: outcome.VersionOne(c.Checksum, c.Size)}) {
				return 2
			}
		}
	}
	return 1
}

// archived returns the part of a choice that an archive keeps.
func archived(c outcome.Choice) outcome.Choice {
	return outcome.Choice{Value: c.Value, Marks: c.Marks &^ outcome.Unarchived, Cues: c.Cues, Names: c.Names}
}

// Encode returns the index's bytes.
func (x *Index) Encode() []byte {
	version, cues := x.version(), x.cueTable()
	size := encodedSize(version, len(x.Rows), x.Tracks()) + len(cues)
	if cues != nil {
		version = cuedVersion
	}
	b := binary.BigEndian.AppendUint32(make([]byte, 0, size), uint32(size))
	b = append(b, magic...)
	b = binary.BigEndian.AppendUint16(b, version)
	b = binary.BigEndian.AppendUint16(b, uint16(x.Tracks()))
	for _, n := range []uint64{x.Fingerprint, uint64(x.Span), uint64(x.From), uint64(x.To)} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	b = append(b, cues...)
	for _, row := range x.Rows {
		b = binary.BigEndian.AppendUint64(b, uint64(row.To-row.From))
		for _, c := range row.Tracks {
			b = append(binary.BigEndian.AppendUint32(b, c.Size), c.Checksum[:]...)
			if version > 1 {
				init := cmp.Or(c.Names.GapInit(), c.Init)
				b = binary.BigEndian.AppendUint32(append(append(b, c.Digest[:]...), init[:]...), uint32(c.Marks))
			}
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
	version := be.Uint16(b[12:])
	if version < 1 || version > newestVersion {
		return nil, nil, fmt.Errorf("the index has format version %d, and this release reads up to %d", version, newestVersion)
	}
	x = &Index{Fingerprint: be.Uint64(b[16:]), Span: int64(be.Uint64(b[24:])), From: int64(be.Uint64(b[32:])), To: int64(be.Uint64(b[40:]))}
	tracks, rows := int(be.Uint16(b[14:])), b[headBytes:size-sumBytes]
	var table map[uint32][]byte
	if version == cuedVersion {
		if table, rows, err = readCueTable(rows); err != nil {
			return nil, nil, err
		}
	}
	rowBytes := 8 + tracks*choiceBytes[version]
	if len(rows)%rowBytes != 0 {
		return nil, nil, fmt.Errorf("%w: the index ends inside a row", ErrDamaged)
	}
	choices := make([]outcome.Choice, len(rows)/rowBytes*tracks)
	x.Rows = make([]outcome.Row, 0, len(rows)/rowBytes)
	for next := x.From; len(rows) > 0; rows, choices = rows[rowBytes:], choices[tracks:] {
		row := outcome.Row{From: next, To: next + int64(be.Uint64(rows)), Tracks: choices[:tracks:tracks]}
		for i := range row.Tracks {
			value := rows[8+i*choiceBytes[version]:]
			c := &row.Tracks[i]
			if version == 1 {
				c.Value = outcome.VersionOne(outcome.Checksum(value[4:]), be.Uint32(value))
				continue
			}
			c.Cues = outcome.CuesOf(string(table[uint32(len(x.Rows)*tracks+i)]))
			if c.Size = be.Uint32(value); !c.IsGap() {
				c.Checksum = outcome.Checksum(value[4:])
			}
			c.Digest, c.Init, c.Marks = outcome.Digest(value[20:]), outcome.Digest(value[41:]), outcome.Marks(be.Uint32(value[62:]))
			var gapInit outcome.Digest
			if c.IsGap() {
				gapInit, c.Init = c.Init, gapInit
			}
			c.Names = outcome.NamesOf(gapInit, x.recordAt(table, tracks, i))
			c.Provenance = x.provenanceAt(table, tracks, i)
			c.Keyframes = outcome.KeyframesOf(string(table[keyframesEntry|uint32(len(x.Rows)*tracks+i)]))
		}
		x.Rows, next = append(x.Rows, row), row.To
	}
	if err := x.Check(); err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return x, b[size:], nil
}
