package manifest

import (
	"slices"

	"lockstep/internal/outcome"
)

// A blackout is rendered as gaps that have the slate, whatever the channel's own setting. Rows are changed for the one
// manifest, and Periods are cut before that, so that they start alike on every output.

const (
	// AsRecorded stands in place of an output's name for a listing that has no blackouts and no keys. No output can have this name.
	AsRecorded = "as recorded"
	// RecordingsPath is where a packager serves those listings and their media, to operators alone.
	RecordingsPath = "/recordings/"
)

// Hide returns a row as an output that is blacked out has it. opening is the first part of its segment, or the row
// itself. The slate is like that one's media, so that a segment has one init segment.
func Hide(row, opening outcome.Row) outcome.Row {
	row.Tracks = slices.Clone(row.Tracks)
	for i, choice := range row.Tracks {
		if choice.IsAbsent() {
			continue
		}
		var like outcome.Digest
		if !choice.Marks.Has(outcome.Text) { // which has one init segment for life
			like = formatOf(opening.Tracks[i])
		}
		row.Tracks[i] = outcome.Choice{
			Marks: choice.Marks&^outcome.SlateFormat | outcome.Hidden,
			Cues:  choice.Cues, Names: outcome.NamesOf(like, choice.Names.Record()),
		}
	}
	return row
}

// shown returns one of the listing's rows as its output has it.
func (l *Listing) shown(row outcome.Row) outcome.Row {
	if l.Output == AsRecorded || !l.record(row).BlackedOut(l.Output) {
		return l.withoutKeyless(l.filtered(row))
	}
	opening := l.firstPart(row)
	hidden := Hide(l.filtered(row), opening)
	for i, choice := range hidden.Tracks {
		if choice.Marks.Has(outcome.Text) && !choice.IsAbsent() && !l.record(row).Corrected() {
			hidden.Tracks[i].Names = outcome.NamesOf(formatOf(opening.Tracks[i]), choice.Names.Record())
		}
	}
	return hidden
}

// blackOut replaces the rows that the listing's output hides, wholly or in some tracks.
func (l *Listing) blackOut() {
	if l.Parts != nil {
		parts := Listing{Channel: l.Parts.Channel, Rows: l.Parts.Rows, Inits: l.Inits, Output: l.Output, Filter: l.Filter, Excluded: l.Excluded}
		parts.blackOut()
		l.Parts = &Parts{parts.Channel, parts.Rows}
	}
	if !HidesAny(l.Rows, l.Inits, l.Output) && l.Excluded == 0 && !l.filterVaries() {
		return
	}
	rows := make([]outcome.Row, 0, len(l.Rows))
	for _, row := range l.Rows {
		rows = append(rows, l.shown(row))
	}
	l.Rows = rows
}

// HidesAny reports whether any of some rows names a presentation record with a blackout of an output, or one that withholds a track.
func HidesAny(rows []outcome.Row, inits outcome.Inits, output string) bool {
	var last outcome.InitName
	for _, row := range rows {
		name := row.RecordName()
		if name == last {
			continue
		}
		if record := DecodedRecord(name.Digest, inits[name]); record.BlackedOut(output) || record.MayWithhold() {
			return true
		}
		last = name
	}
	return false
}

// hiddenFolder returns SlateFolder for a slot that is blacked out, and otherwise "".
func hiddenFolder(choice outcome.Choice) string {
	if choice.Marks.Has(outcome.Hidden) {
		return SlateFolder
	}
	return ""
}
