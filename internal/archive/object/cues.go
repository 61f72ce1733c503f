package object

import (
	"encoding/binary"
	"fmt"

	"lockstep/internal/outcome"
)

// An index with ad breaks, a presentation record, a provenance or keyframes has version 3. Between its head and its rows, which are those of version 2, it has
//
//	u32 count
//	for each choice with cues: u32 its place among all the rows' choices, u32 length, the cues
const cuedVersion, cueHeadBytes = 3, 8

// An entry whose place has keyframesEntry set holds the outcome.Keyframes of the choice at that place.
const keyframesEntry, keyframesEntryBytes = 1 << 29, cueHeadBytes + 2*outcome.MaxKeyframes

// cueTable returns that part of an index, or nil if it would be empty.
func (x *Index) cueTable() (table []byte) {
	be, count := binary.BigEndian, uint32(0)
	add := func(place uint32, entry string) {
		table = be.AppendUint32(be.AppendUint32(table, place), uint32(len(entry)))
		table, count = append(table, entry...), count+1
	}
	for r, row := range x.Rows {
		for track := range row.Tracks {
			place := uint32(r*x.Tracks() + track)
			if coded := row.Tracks[track].Cues.Coded(); coded != "" {
				add(place, coded)
			}
			if coded := row.Tracks[track].Keyframes.Coded(); coded != "" {
				add(keyframesEntry|place, coded)
			}
			if record, isNew := x.newRecordAt(r, track); isNew {
				add(recordEntry|place, string(record[:]))
			}
			provenance, isNew := x.newProvenanceAt(r, track)
			if isNew {
				add(provenanceEntry|place, string(provenance[:]))
			}
		}
	}
	if count == 0 {
		return nil
	}
	return append(be.AppendUint32(nil, count), table...)
}

// readCueTable returns the table's entries by their places, and the bytes that follow the table.
func readCueTable(b []byte) (entries map[uint32][]byte, rest []byte, err error) {
	be, cutShort := binary.BigEndian, fmt.Errorf("%w: the index ends inside its cues", ErrDamaged)
	if len(b) < 4 {
		return nil, nil, cutShort
	}
	entries, rest = map[uint32][]byte{}, b[4:]
	for range be.Uint32(b) {
		if len(rest) < cueHeadBytes || int64(be.Uint32(rest[4:])) > int64(len(rest)-cueHeadBytes) {
			return nil, nil, cutShort
		}
		end := cueHeadBytes + int(be.Uint32(rest[4:]))
		entries[be.Uint32(rest)], rest = rest[cueHeadBytes:end], rest[end:]
	}
	return entries, rest, nil
}
