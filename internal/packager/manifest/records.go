package manifest

import (
	"lockstep/internal/base/weighted"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/presentation"
)

// decoded keeps presentation records, since every manifest of a channel reads the same few. A digest names one content.
var decoded = weighted.New[outcome.Digest, *presentation.Record](32<<20, nil)

var noRecord = new(presentation.Record)

// DecodedRecord returns the presentation record with that digest and those bytes, which the caller must not change.
// It is empty if they are no record.
func DecodedRecord(digest outcome.Digest, coded []byte) *presentation.Record {
	if coded == nil {
		return noRecord
	}
	record, kept := decoded.Get(digest)
	if kept {
		return record
	}
	record, err := presentation.Decode(coded)
	if err != nil {
		return noRecord
	}
	decoded.Put(digest, record, 2*int64(len(coded)))
	return record
}

// firstPart returns the row with which a row's segment starts.
func (l *Listing) firstPart(row outcome.Row) outcome.Row {
	opening := l.opening(row)
	if start := l.Channel.SegmentStart(row.From); start != row.From {
		for _, rows := range [...][]outcome.Row{l.Earlier, l.Rows} {
			if earlier, known := rowIn(rows, start); known {
				opening = earlier
			}
		}
	}
	return opening
}

// record returns the presentation record of a row's segment, which is that of its first part.
func (l *Listing) record(row outcome.Row) *presentation.Record {
	name := l.firstPart(row).RecordName()
	if name.Digest.IsZero() {
		return noRecord
	}
	return DecodedRecord(name.Digest, l.Inits[name])
}

// RecordAt is record for slot n, which the listing must have.
func (l *Listing) RecordAt(n timeline.Slot) *presentation.Record {
	row, _ := rowIn(l.Rows, n)
	return l.record(row)
}
