package object

import (
	"lockstep/internal/outcome"
)

// Presentation records are in the table of an index of version 3, beside its cues. An entry whose place has recordEntry set
// holds a digest. That is the record of the choice at that place, and of its track's choices in later rows up to the next such entry.
const recordEntry, recordEntryBytes = 1 << 31, cueHeadBytes + len(outcome.Digest{})

// newRecordAt returns a choice's record, and whether the row before has another.
func (x *Index) newRecordAt(row, track int) (record outcome.Digest, isNew bool) {
	var before outcome.Digest
	if row > 0 {
		before = x.Rows[row-1].Tracks[track].Names.Record()
	}
	record = x.Rows[row].Tracks[track].Names.Record()
	return record, record != before
}

// recordAt returns the record of a choice in the row that is being read, which follows x.Rows.
func (x *Index) recordAt(table map[uint32][]byte, tracks, track int) (record outcome.Digest) {
	if entry, found := table[recordEntry|uint32(len(x.Rows)*tracks+track)]; found {
		copy(record[:], entry)
	} else if len(x.Rows) > 0 {
		record = x.Rows[len(x.Rows)-1].Tracks[track].Names.Record()
	}
	return record
}
