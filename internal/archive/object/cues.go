package object

import (
	"encoding/binary"
	"fmt"

	"lockstep/internal/outcome"
)

// An index with ad breaks has version 3. Between its head and its rows, which are those of version 2, it has
//
//	u32 count
//	for each choice with cues: u32 its place among all the rows' choices, u32 length, the cues
const cuedVersion, cueHeadBytes = 3, 8

// cueTable returns that part of an index, or nil if it has no breaks.
func (x *Index) cueTable() (table []byte) {
	be, count := binary.BigEndian, uint32(0)
	for r, row := range x.Rows {
		for track := range row.Tracks {
			if coded := row.Tracks[track].Cues.Coded(); coded != "" {
				table = be.AppendUint32(be.AppendUint32(table, uint32(r*x.Tracks()+track)), uint32(len(coded)))
				table, count = append(table, coded...), count+1
			}
		}
	}
	if count == 0 {
		return nil
	}
	return append(be.AppendUint32(nil, count), table...)
}

// readCueTable returns the cues by their choices' places, and the bytes that follow the table.
func readCueTable(b []byte) (cues map[int]outcome.Cues, rest []byte, err error) {
	be, cutShort := binary.BigEndian, fmt.Errorf("%w: the index ends inside its cues", ErrDamaged)
	if len(b) < 4 {
		return nil, nil, cutShort
	}
	cues, rest = map[int]outcome.Cues{}, b[4:]
	for range be.Uint32(b) {
		if len(rest) < cueHeadBytes || int64(be.Uint32(rest[4:])) > int64(len(rest)-cueHeadBytes) {
			return nil, nil, cutShort
		}
		end := cueHeadBytes + int(be.Uint32(rest[4:]))
		cues[int(be.Uint32(rest))], rest = outcome.CuesOf(string(rest[cueHeadBytes:end])), rest[end:]
	}
	return cues, rest, nil
}
