package manifest

import (
	"slices"

	"lockstep/internal/outcome"
)

// What 1de96a6f may have published is rendered as that release did, so that a recording
// stays as it was. What concerns a segment or a Period goes by its own presentation record, and all else by Corrected.

// Corrected reports whether any of some rows was decided after the version gate had opened to outcome.Corrected.
func Corrected(rows []outcome.Row, inits outcome.Inits) bool {
	var last outcome.InitName
	for _, row := range slices.Backward(rows) {
		name := row.RecordName()
		if name != last && DecodedRecord(name.Digest, inits[name]).Corrected() {
			return true
		}
		last = name
	}
	return false
}

func (l *Listing) corrected() bool { return Corrected(l.Rows, l.Inits) }
