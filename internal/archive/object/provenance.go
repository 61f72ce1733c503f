package object

import "lockstep/internal/outcome"

// Provenances are in the table of an index of version 3, as presentation records are. An entry whose place has provenanceEntry
// set holds that of the choice at that place, and of its track's choices in later rows up to the next such entry.
const provenanceEntry, provenanceEntryBytes = 1 << 30, cueHeadBytes + len(outcome.Provenance{})

// newProvenanceAt returns a choice's provenance, and whether the row before has another.
func (x *Index) newProvenanceAt(row, track int) (p outcome.Provenance, isNew bool) {
	p = x.Rows[row].Tracks[track].Provenance
	return p, p != x.provenanceBefore(row, track)
}

// provenanceAt returns that of a choice in the row that is being read, which follows x.Rows.
func (x *Index) provenanceAt(table map[uint32][]byte, tracks, track int) outcome.Provenance {
	p := x.provenanceBefore(len(x.Rows), track)
	copy(p[:], table[provenanceEntry|uint32(len(x.Rows)*tracks+track)])
	return p
}

func (x *Index) provenanceBefore(row, track int) outcome.Provenance {
	if row == 0 {
		return outcome.Provenance{}
	}
	return x.Rows[row-1].Tracks[track].Provenance
}
