package record

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

// rowsToIndex is Live.Rows with AsIndexed applied.
func (w *Writer) rowsToIndex(ch *config.Channel, from, to timeline.Slot) ([]outcome.Row, bool) {
	rows, known := w.Live.Rows(ch, from, to)
	if !known {
		return nil, false
	}
	return AsIndexed(rows, func(name outcome.InitName) []byte { return w.Live.Init(ch, name) })
}

// AsIndexed takes the mark of a pause off the rows from before outcome.Recorded. Earlier releases archived those without it, and
// every packager must write the same bytes. It returns false while the presentation record of a marked row is not known.
func AsIndexed(rows []outcome.Row, recordOf func(outcome.InitName) []byte) ([]outcome.Row, bool) {
	rows = slices.Clone(rows)
	for i, row := range rows {
		if !row.Paused() {
			continue
		}
		if name := row.RecordName(); !name.Digest.IsZero() {
			record, err := presentation.Decode(recordOf(name))
			if err != nil {
				return nil, false
			}
			if record.Version >= outcome.Recorded {
				continue
			}
		}
		rows[i].Tracks = slices.Clone(row.Tracks)
		for track := range row.Tracks {
			rows[i].Tracks[track].Marks &^= outcome.Paused
		}
	}
	return rows, true
}
