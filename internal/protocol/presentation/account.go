package presentation

import (
	"slices"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Account is one store's word on what a channel has aired since some slot. Outcomes are final, so any one store is believed on those.
type Account struct {
	// Decided are the slots that it covers.
	Decided span.Set[timeline.Slot] `json:"decided,omitempty"`
	// Remembered are earlier ones, of which it knows only the blackouts.
	Remembered span.Set[timeline.Slot] `json:"remembered,omitempty"`
	// Blackouts are those that any of them has, each up to the end of the last that does.
	Blackouts []config.Blackout `json:"blackouts,omitempty"`
	Breaks    []ListedBreak     `json:"breaks,omitempty"`

	// Edition, unless it is 0, is that of a plan whose blackouts the store goes by from the slot BoundBelow on, as a member of VoterSet.
	Edition    uint64        `json:"edition,omitempty"`
	VoterSet   uint64        `json:"voter_set,omitempty"`
	BoundBelow timeline.Slot `json:"bound_below,omitempty"`
}

// ListedBreak is where manifests mark a break, since the channel's epoch. Closes is 0 while it runs.
type ListedBreak struct {
	Event  uint32        `json:"event"`
	Opens  time.Duration `json:"opens_ns"`
	Closes time.Duration `json:"closes_ns,omitempty"`
}

// NoteBlackout says that the slots below to have one.
func (a *Account) NoteBlackout(b config.Blackout, to timeline.Slot) {
	b.To = max(to, Accounts{*a}.EndOf(b))
	a.Blackouts = append(slices.DeleteFunc(a.Blackouts, b.SameStart), b)
}

// NoteBreak is NoteBlackout for a break. Calls must come in the order of their slots.
func (a *Account) NoteBreak(b ListedBreak) {
	a.Breaks = append(slices.DeleteFunc(a.Breaks, func(earlier ListedBreak) bool { return earlier.Event == b.Event }), b)
}

// Accounts are those of different stores on one channel.
type Accounts []Account

// Cover reports whether they cover every slot of [from, to).
func (all Accounts) Cover(from, to timeline.Slot) bool { return len(all.undecided(from, to)) == 0 }

// CoverBlackouts reports whether they know the blackouts of every such slot.
func (all Accounts) CoverBlackouts(from, to timeline.Slot) bool {
	missing := all.undecided(from, to)
	for _, a := range all {
		missing = missing.Minus(a.Remembered)
	}
	return len(missing) == 0
}

func (all Accounts) undecided(from, to timeline.Slot) span.Set[timeline.Slot] {
	missing := span.Range(from, to)
	for _, a := range all {
		missing = missing.Minus(a.Decided)
	}
	return missing
}

// HeardFrom returns a slot from which every outcome goes by an edition's blackouts, or a later one's. Each needs the vote of
// one of any two voters, so two must have heard of it.
func (all Accounts) HeardFrom(edition uint64) (from timeline.Slot, heard bool) {
	from = config.Forever
	for i, a := range all {
		for _, b := range all[:i] {
			if min(a.Edition, b.Edition) >= max(edition, 1) && a.VoterSet == b.VoterSet {
				from, heard = min(from, max(a.BoundBelow, b.BoundBelow)), true
			}
		}
	}
	return from, heard
}

// EndOf returns the end of the last slot that has a blackout, or 0.
func (all Accounts) EndOf(b config.Blackout) (end timeline.Slot) {
	for _, a := range all {
		if i := slices.IndexFunc(a.Blackouts, b.SameStart); i >= 0 {
			end = max(end, a.Blackouts[i].To)
		}
	}
	return end
}

// Break returns the most that any knows of one.
func (all Accounts) Break(event uint32) (found ListedBreak, listed bool) {
	for _, a := range all {
		for _, b := range a.Breaks {
			if b.Event == event && b.Closes >= found.Closes {
				found, listed = b, true
			}
		}
	}
	return found, listed
}
