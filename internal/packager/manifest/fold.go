package manifest

import (
	"slices"

	"lockstep/internal/outcome"
)

// AppendFolded appends consecutive rows with only what an Event or a Recording is made from, so that
// the slots from one gap, cue or change of init segment to the next take one row. It may change the last of folded.
func AppendFolded(folded []outcome.Row, rows ...outcome.Row) []outcome.Row {
	for _, row := range rows {
		last, hasCues := len(folded)-1, !row.Cues().IsZero()
		if last >= 0 && slices.EqualFunc(folded[last].Tracks, row.Tracks, foldsAlike) && (!hasCues || slices.EqualFunc(folded[last].Tracks, row.Tracks, sameKeyframes)) {
			folded[last].To = row.To
			continue
		}
		tracks := make([]outcome.Choice, len(row.Tracks))
		for i, choice := range row.Tracks {
			tracks[i] = fold(choice, hasCues)
		}
		folded = append(folded, outcome.Row{From: row.From, To: row.To, Tracks: tracks})
	}
	return folded
}

const foldedMarks = outcome.Absent | outcome.SlateTurned | outcome.SlateFormat | outcome.Text | outcome.Resumes

// fold keeps keyframes only where a break may need them, since some encoders have others in every slot.
func fold(c outcome.Choice, hasCues bool) outcome.Choice {
	folded := outcome.Choice{Value: outcome.Value{Size: min(c.Size, 1), Init: c.Init}, Marks: c.Marks & foldedMarks, Cues: c.Cues, Names: c.Names}
	if hasCues {
		folded.Keyframes = c.Keyframes
	}
	return folded
}

func sameKeyframes(a, b outcome.Choice) bool { return a.Keyframes == b.Keyframes }

func foldsAlike(a, b outcome.Choice) bool {
	if a.Marks.Has(outcome.Text) && b.Marks.Has(outcome.Text) {
		return a.IsGap() == b.IsGap()
	}
	return a.Init == b.Init && (a.Size == 0) == (b.Size == 0) && (a.Marks^b.Marks)&foldedMarks == 0 && a.Cues == b.Cues && a.Names == b.Names
}
