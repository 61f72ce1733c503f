package packager

import (
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/presentation"
)

// lastRecord is the presentation record that was last read, so that as a rule none needs decoding.
type lastRecord struct {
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
	record, err := presentation.Decode(inits[name])
	if err != nil {
		record = new(presentation.Record)
	}
	*last = lastRecord{*record, name.Digest, record.Setup(name.Digest)}
	return true
}
