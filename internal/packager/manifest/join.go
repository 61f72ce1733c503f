package manifest

import (
	"slices"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
)

// Join returns the rows of the whole segments in consecutive rows of parts, which start with a segment.
//
// A segment is a gap on a track if any of its parts is. Otherwise it has their size, and the init segment
// of the first. It has no digest, since it is never decided, stored or fetched as one thing. A gap keeps that init segment
// for its date, unless a release that did not has decided it: see outcome.Dated.
//
// A DASH Period that would start at a part starts with the first segment that opens at or after that part,
// which Join marks as Paused. So the Period of a window's first segment follows from that of its first part.
func Join(ch *config.Channel, parts []outcome.Row) []outcome.Row { return JoinFor(ch, parts, nil, "") }

// JoinFor is Join for an output's live MPD, which alone reads that mark. Join sets it at any change of record.
func JoinFor(ch *config.Channel, parts []outcome.Row, inits outcome.Inits, output string) (segments []outcome.Row) {
	var (
		open   []outcome.Choice // the segment so far
		breaks bool             // a Period would have started since the last segment's first part
	)
	for i, part := range parts {
		breaks = breaks || part.Paused() || i > 0 && !SameSetup(parts[i-1], part, inits, output)
		for n := part.From; n < part.To; {
			if n == ch.SegmentStart(n) {
				open, breaks = opened(part.Tracks, breaks), false
			} else {
				extend(open, part.Tracks, ch.SlateIn(part))
			}
			// Only gaps come as a row of many slots, and all the segments inside one are alike.
			from, to := ch.SegmentOf(n), ch.SegmentOf(n)+1
			if n == ch.SegmentStart(n) {
				to = max(to, ch.SegmentOf(part.To))
			}
			if n = ch.Slots(to); n <= part.To {
				segments = append(segments, outcome.Row{From: from, To: to, Tracks: open})
				joinKeyframes(ch, segments[len(segments)-1], parts[:i+1])
			}
		}
	}
	return segments
}

// joinKeyframes gives a segment that has cues those of its parts, which end some rows. Each part starts with one. A part under
// another init segment brings its parameter sets only there.
func joinKeyframes(ch *config.Channel, segment outcome.Row, rows []outcome.Row) {
	if segment.Cues().IsZero() {
		return
	}
	for i := range segment.Tracks {
		joined, g := &segment.Tracks[i], &ch.Tracks[i].Grid
		if joined.IsGap() || ch.Tracks[i].Kind != config.Video {
			continue
		}
		var positions []int64
		for _, part := range rows[int64(len(rows))-ch.Parts:] { // a row with media has one slot
			start := g.FirstFrame(part.From) - g.FirstFrame(ch.Slots(segment.From))
			positions = append(positions, start)
			for position := range part.Tracks[i].Keyframes.Each {
				if part.Tracks[i].Init == joined.Init {
					positions = append(positions, start+position)
				}
			}
		}
		joined.Keyframes = outcome.KeyframesAt(positions[1:]...)
	}
}

func opened(first []outcome.Choice, startsPeriod bool) []outcome.Choice {
	segment := slices.Clone(first)
	for i, part := range first {
		if !part.Marks.Has(outcome.Unfed) {
			part.Marks &^= outcome.Dated // so that it starts no Period
		}
		segment[i] = outcome.Choice{
			Value: outcome.Value{Size: part.Size, Init: part.Init},
			Marks: part.Marks&^outcome.Paused | outcome.Paused.If(startsPeriod),
			Cues:  part.Cues,
			Names: part.Names,
		}
	}
	return segment
}

func extend(segment, parts []outcome.Choice, slate bool) {
	for i, part := range parts {
		segment[i].Cues = cue.Merge(segment[i].Cues, part.Cues)
		switch {
		case segment[i].IsGap():
		case !part.IsGap():
			segment[i].Size += part.Size
		case slate || part.Marks.Has(outcome.Dated|outcome.Unfed):
			segment[i].Size = 0
			segment[i].Names = outcome.NamesOf(part.Names.GapInit(), segment[i].Names.Record())
		default:
			segment[i].Value = outcome.Value{}
		}
	}
}
