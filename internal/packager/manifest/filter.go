package manifest

import (
	"slices"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// A track's bitrate can change, and its language may be known only from its init segments. So an output's filter is
// applied to each segment, by what was decided with its first part. Where a track fails, the output does not have it.

// FiltersOut reports whether a filter leaves a track out of the segment that starts with a row, though not out of all.
func FiltersOut(f config.Filter, ch *config.Channel, inits outcome.Inits, track int, opening outcome.Row) bool {
	choice := opening.Tracks[track]
	if choice.IsAbsent() || !f.Varies(ch, track) {
		return false
	}
	if !Corrected([]outcome.Row{opening}, inits) {
		return !f.Passes(ch.Tracks[track], ch.Tracks[track].Bitrate, "")
	}
	var language string
	if ch.LeavesLanguageToEncoders(track) {
		language = shortLanguage(parseInit(inits[outcome.InitName{Track: track, Digest: formatOf(choice)}]).Language)
		if language == "" && choice.IsGap() {
			return false // a viewer who joins before the first sound must not be left without any
		}
	}
	return !f.Passes(ch.Tracks[track], decidedBitrate(ch, inits, track, opening), language)
}

// formatOf names the init segment of a slot's media, or the one that its gap is like.
func formatOf(choice outcome.Choice) outcome.Digest {
	if choice.NamesInit() {
		return choice.Init
	}
	return choice.Names.GapInit()
}

func (l *Listing) filtersOut(track int, row outcome.Row) bool {
	if !l.Filter.Varies(l.Channel, track) {
		return false
	}
	opening := l.firstPart(row) // parts are filtered before their segments
	return opening.Tracks[track].IsAbsent() || FiltersOut(l.Filter, l.Channel, l.Inits, track, opening)
}

// filterVaries reports whether any of the listing's tracks may be left out of some segments only.
func (l *Listing) filterVaries() bool {
	for track := range l.Channel.Tracks {
		if !l.Excluded.Has(track) && l.Filter.Varies(l.Channel, track) {
			return true
		}
	}
	return false
}

// filtered returns a row in which the tracks that the filter leaves out are absent. They keep what is decided with them for all tracks.
func (l *Listing) filtered(row outcome.Row) outcome.Row {
	kept := row
	for i, choice := range row.Tracks {
		// Which tracks are Excluded depends on changes to come, so both ways of leaving one out must look alike.
		if excluded := l.Excluded.Has(i); excluded && l.record(row).Corrected() || !excluded && l.filtersOut(i, row) {
			kept.Tracks = slices.Clone(kept.Tracks)
			kept.Tracks[i] = outcome.Choice{Marks: choice.Marks | outcome.Absent, Cues: choice.Cues, Names: outcome.NamesOf(outcome.Digest{}, choice.Names.Record())}
		}
	}
	return kept
}

// offers reports whether a Period, whose row has been filtered, is listed. One with no sound or pictures left is not,
// since DASH allows no Period without an AdaptationSet.
func (l *Listing) offers(p period) bool {
	for i, choice := range p.row.Tracks {
		if !choice.IsAbsent() && l.Channel.Tracks[i].Kind != config.Text {
			return true
		}
	}
	return !l.record(p.row).Corrected()
}
