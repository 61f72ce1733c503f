package slots

import (
	"slices"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// RowFrom returns the first row within [from, to) that is decided on every track.
func (ch *Channel) RowFrom(from, to timeline.Slot) (outcome.Row, bool) {
	if slices.ContainsFunc(ch.Tracks, func(t *Track) bool { return t.top <= from }) {
		return outcome.Row{}, false
	}
	var choices [config.MaxTracks]outcome.Choice
	end := to
	for i := 0; i < len(ch.Tracks); i++ {
		ledger := ch.Tracks[i].ledger
		k := ledger.Search(from)
		if k == len(ledger) || max(from, ledger[k].From) >= to {
			return outcome.Row{}, false
		}
		if e := &ledger[k]; e.From > from {
			from, end, i = e.From, to, -1
		} else {
			choices[i], end = e.Val.Choice, min(end, e.To)
		}
	}
	row := outcome.Row{From: from, To: end, Tracks: append([]outcome.Choice(nil), choices[:len(ch.Tracks)]...)}
	return row, ch.knowsTracksOf(choices[ch.lead.Index].Marks)
}

// Top returns one past the newest slot that every track has reached.
func (ch *Channel) Top() timeline.Slot {
	top := config.Forever
	for _, t := range ch.Tracks {
		top = min(top, t.top)
	}
	return max(top, ch.LowWatermark.Below)
}

// FirstUnknown returns the first slot above the low watermark that some track has no outcome for.
func (ch *Channel) FirstUnknown() timeline.Slot { return ch.FirstUndecided(ch.LowWatermark.Below) }

// FirstUndecided returns the first slot from n on that some track has no outcome for.
func (ch *Channel) FirstUndecided(n timeline.Slot) timeline.Slot {
	first := config.Forever
	for _, t := range ch.Tracks {
		hole, _ := t.ledger.Hole(n, config.Forever)
		first = min(first, hole)
	}
	return first
}

// LacksOutcome reports whether some track has no outcome for a slot of [from, to).
func (ch *Channel) LacksOutcome(from, to timeline.Slot) bool {
	return slices.ContainsFunc(ch.Tracks, func(t *Track) bool { return t.LacksOutcome(from, to) })
}

// VotedBelow returns the slot from which this store has neither voted nor learned an outcome.
func (ch *Channel) VotedBelow() timeline.Slot {
	return ch.highest((*Track).VotedBelow)
}

// DecidedBelow returns the slot from which this store knows no outcome.
func (ch *Channel) DecidedBelow() timeline.Slot {
	return ch.highest(func(t *Track) timeline.Slot { return t.top })
}

// AiredBelow is DecidedBelow for sound and pictures. Subtitles may be decided in advance, and so say nothing of the channel's time.
func (ch *Channel) AiredBelow() timeline.Slot {
	aired := ch.LowWatermark.Below
	for _, t := range ch.Tracks {
		if !t.IsText() {
			aired = max(aired, t.top)
		}
	}
	return aired
}

// MayResumeFrom reports whether this store has voted for a short window at or above slot n, or learned of one.
func (ch *Channel) MayResumeFrom(n timeline.Slot) bool {
	t := ch.Lead()
	return n < t.top && slices.ContainsFunc(t.Ledger().Within(n, config.Forever), func(e span.Span[Entry]) bool { return e.Val.Marks.Has(outcome.Resumes) }) ||
		slices.ContainsFunc(t.Open().Within(n, config.Forever), func(r Span) bool { return r.Val.Mine().Vote.Marks.Has(outcome.Resumes) })
}

// BoundBelow returns the slot from which this store has neither bound itself nor learned an outcome.
func (ch *Channel) BoundBelow() timeline.Slot {
	return ch.highest(func(t *Track) timeline.Slot { return t.Reach(func(r *Range) bool { return r.Mine().Binding() }) })
}
