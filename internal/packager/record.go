package packager

import (
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/presentation"
)

// lastRecord is the presentation record that was last read, so that as a rule none needs decoding.
// The one before is kept too, since the two ends of a window are read in turn and differ after each change of keys.
type lastRecord struct {
	decodedRecord
	before decodedRecord
}

type decodedRecord struct {
	presentation.Record
	digest outcome.Digest
	setup  uint64
}

// read makes it a row's, and reports false if that has yet to come.
func (last *lastRecord) read(row outcome.Row, inits outcome.Inits) bool {
	name := row.RecordName()
	if name.Digest == last.digest {
		return true
	}
	if !name.Digest.IsZero() && inits[name] == nil {
		return false
	}
	last.decodedRecord, last.before = last.before, last.decodedRecord
	if name.Digest == last.digest {
		return true
	}
	record, err := presentation.Decode(inits[name])
	if err != nil {
		record = new(presentation.Record)
	}
	last.decodedRecord = decodedRecord{*record, name.Digest, record.Setup(name.Digest)}
	return true
}
