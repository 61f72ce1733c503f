package config

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// Change is how a channel is planned to be from a slot on, until its next Change.
//
// A plan tells encoders what to make and stores what to vote for. What was published in a slot is in
// its outcome.Row, and only that may shape a manifest or an archive.
type Change struct {
	From     timeline.Slot
	Slate    bool
	Bitrates [MaxTracks]int64 // by position in Channel.Tracks; 0 for a track that is not carried
}

// opening returns how the channel is planned to be before its first change.
func (ch *Channel) opening() Change {
	plan := Change{From: ch.First, Slate: ch.Slate}
	for i := range ch.Tracks {
		if t := &ch.Tracks[i]; t.From == 0 {
			plan.Bitrates[i] = t.Bitrate
		}
	}
	return plan
}

// changesBy returns how many of the changes have been made by slot n.
func (ch *Channel) changesBy(n timeline.Slot) int {
	made := 0
	for made < len(ch.Changes) && ch.Changes[made].From <= n {
		made++
	}
	return made
}

// PlanAt returns how the channel is planned to be in slot n.
func (ch *Channel) PlanAt(n timeline.Slot) Change {
	if made := ch.changesBy(n); made > 0 {
		return ch.Changes[made-1]
	}
	return ch.opening()
}

// NextChange returns the first slot after n at which the plan changes, or Forever.
func (ch *Channel) NextChange(n timeline.Slot) timeline.Slot {
	if made := ch.changesBy(n); made < len(ch.Changes) {
		return ch.Changes[made].From
	}
	return Forever
}

// Span returns the slots [from, to) in which a track is planned to be carried. It ignores the
// channel's own end, so to is Forever unless the track ends before the others.
func (ch *Channel) Span(track int) (from, to timeline.Slot) {
	t := &ch.Tracks[track]
	if t.Until == 0 {
		return max(t.From, ch.First), Forever
	}
	return max(t.From, ch.First), t.Until
}

// Carries reports whether slot n lies in the track's Span.
func (ch *Channel) Carries(track int, n timeline.Slot) bool {
	from, to := ch.Span(track)
	return from <= n && n < to
}

// BitrateAt returns a track's bitrate in slot n, or in the nearest slot that carries it.
func (ch *Channel) BitrateAt(track int, n timeline.Slot) int64 {
	for _, change := range slices.Backward(ch.Changes[:ch.changesBy(n)]) {
		if bitrate := change.Bitrates[track]; bitrate > 0 {
			return bitrate
		}
	}
	return ch.Tracks[track].Bitrate
}

// ChangedBitrates returns the bitrate in slot n of each track that has started by then, or nil if each has its first.
func (ch *Channel) ChangedBitrates(n timeline.Slot) (bitrates []int64) {
	if ch.changesBy(n) == 0 {
		return nil
	}
	changed := false
	for i := range ch.Tracks {
		if t := &ch.Tracks[i]; t.From <= n {
			bitrates = append(bitrates, make([]int64, i+1-len(bitrates))...)
			bitrates[i] = ch.BitrateAt(i, n)
			changed = changed || bitrates[i] != t.Bitrate
		}
	}
	if !changed {
		return nil
	}
	return bitrates
}

// HighestBitrate returns a track's highest bitrate in the slots [from, to).
func (ch *Channel) HighestBitrate(track int, from, to timeline.Slot) int64 {
	peak := ch.BitrateAt(track, from)
	for _, change := range ch.Changes {
		if from < change.From && change.From < to {
			peak = max(peak, change.Bitrates[track])
		}
	}
	return peak
}

// Lead returns the track whose outcome also decides which tracks a slot has, and whether it has the
// slate. It is carried for the channel's whole life, so it is the first audio track if there is one.
func (ch *Channel) Lead() int {
	for i := range ch.Tracks { // a Track is too large to copy for each of a store's steps
		if t := &ch.Tracks[i]; t.Kind == Audio && t.From == 0 {
			return i
		}
	}
	return 0
}

// MarksAt returns what the plan would have in the outcome of a track's slot n. Marks say how the slot
// differs from the channel's opening, so a channel that never changes has none.
func (ch *Channel) MarksAt(track int, n timeline.Slot) outcome.Marks {
	if len(ch.Changes) == 0 || track != ch.Lead() {
		return 0
	}
	marks := outcome.SlateTurned.If(ch.PlanAt(n).Slate != ch.Slate)
	for i, t := range ch.Tracks {
		marks |= outcome.TrackTurned(i).If(ch.Carries(i, n) != (t.From == 0))
	}
	return marks
}

// Has reports whether a slot has a track, given the marks that were decided for its Lead.
func (ch *Channel) Has(track int, lead outcome.Marks) bool {
	opened := track < len(ch.Tracks) && ch.Tracks[track].From == 0
	return opened != lead.Has(outcome.TrackTurned(track))
}

// SlateIn reports whether viewers get a slate in place of the row's gaps.
func (ch *Channel) SlateIn(row outcome.Row) bool {
	turned := slices.ContainsFunc(row.Tracks, func(c outcome.Choice) bool { return c.Marks.Has(outcome.SlateTurned) })
	return ch.Slate != turned || row.Has(outcome.Hidden)
}

// EverSlate reports whether any slot is planned to have the slate.
func (ch *Channel) EverSlate() bool {
	return ch.Slate || slices.ContainsFunc(ch.Changes, func(c Change) bool { return c.Slate })
}

// EndingAt returns the channel as it is with another end.
func (ch *Channel) EndingAt(end timeline.Slot) *Channel {
	if ch.End == end {
		return ch
	}
	other := *ch
	other.End = end
	return &other
}

// OpeningTracks returns how many tracks the channel opens with. They are the first in Tracks.
func (ch *Channel) OpeningTracks() int {
	if i := slices.IndexFunc(ch.Tracks, func(t Track) bool { return t.From != 0 }); i >= 0 {
		return i
	}
	return len(ch.Tracks)
}
