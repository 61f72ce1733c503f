// Package holdings is the one rule for which of a channel's slots still depend on the stores, and where each of those is.
//
// [Freeable] says what the archives' reports prove. A store frees its copies by that, and states what is left in a [Statement].
// Whatever would take a store or a channel away, and whatever tells an operator that this is safe, puts the statements
// together in a [Channel] and asks that. None of them works the answer out from the plan, a clock or the live voters.
package holdings

import (
	"errors"
	"fmt"
	"slices"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// Slots is a set of one channel's slots.
type Slots = span.Set[timeline.Slot]

// Statement is one store's word on one channel. The zero Statement is that of a store which has nothing of it.
type Statement struct {
	Archived Proof `json:"archived,omitzero"`
	// Copies has, by track, the decided segments that the store can read and may not free.
	Copies []Slots `json:"copies,omitempty"`
	// Kept is the slots of those, and of the copies that it has failed to read.
	Kept Slots `json:"kept,omitempty"`
	// Owed is the decided slots that the archives still await, from whichever store. It has all of Kept.
	Owed Slots `json:"owed,omitempty"`
	// Passed is the slots that enough archives have come past, and of which the store keeps nothing back for them.
	Passed Slots `json:"passed,omitempty"`
	// Deciding is the slots that have only just ended, or are yet to, and whose outcomes it has still to learn as a voter.
	Deciding Slots `json:"deciding,omitempty"`
	// Recorded says that the channel has ended, and that every region has reported coming to its end.
	Recorded bool `json:"recorded,omitempty"`
}

// Store is one that may have some of a channel. Its Statement is nil if it does not answer.
type Store struct {
	Name string
	Site outcome.Site
	*Statement
}

// Channel is the stores of one channel.
type Channel []Store

// ErrUnknown says that nothing can be shown to be safe.
var ErrUnknown = errors.New("none of its stores answers, so nothing shows that the archives have its segments")

// Release returns why the plan may not take a channel from a store to which it had given some slots, or nil. A store that
// answers speaks for itself. One that does not is taken to have whatever the others still owe of those slots.
func (c Channel) Release(name string, given Slots) error {
	answering := slices.DeleteFunc(slices.Clone(c), func(s Store) bool { return s.Statement == nil })
	if i := slices.IndexFunc(answering, func(s Store) bool { return s.Name == name }); i >= 0 {
		if kept := answering[i].Kept; len(kept) > 0 {
			return fmt.Errorf("store %s has segments that too few archives have yet, from slot %d on", name, kept[0])
		}
		return nil
	}
	if len(answering) == 0 && len(given) > 0 {
		return ErrUnknown
	}
	for _, s := range answering {
		if owed := s.Owed.Intersect(given); len(owed) > 0 {
			return fmt.Errorf("store %s does not answer, and may have segments that too few archives have yet, from slot %d on", name, owed[0])
		}
	}
	return nil
}

// Recorded reports whether any store has heard from every region that it has come to the channel's end.
func (c Channel) Recorded() bool {
	return slices.ContainsFunc(c, func(s Store) bool { return s.Statement != nil && s.Recorded })
}

// Archived reports whether a store has seen enough archives pass some slots, and none that answers still owes them any.
func (c Channel) Archived(slots Slots) bool {
	hasSeen := func(s Store) bool { return s.Statement != nil && slots.Within(s.Passed.Union(s.Archived.Twice)) }
	owes := func(s Store) bool { return s.Statement != nil && len(s.Owed.Intersect(slots)) > 0 }
	return slices.ContainsFunc(c, hasSeen) && !slices.ContainsFunc(c, owes)
}

// OwesAny reports whether any store that answers has seen a slot decided which the archives still await. No store need have its
// segments: a packager may, and salvaging them takes the stores' outcomes.
func (c Channel) OwesAny() bool {
	return slices.ContainsFunc(c, func(s Store) bool { return s.Statement != nil && len(s.Owed) > 0 })
}

// KeepsAny reports whether any store that answers has a copy which it may not free.
func (c Channel) KeepsAny() bool {
	return slices.ContainsFunc(c, func(s Store) bool { return s.Statement != nil && len(s.Kept) > 0 })
}

// CaughtUp reports whether a store answers, and has every outcome and segment that the others keep for the archives.
func (c Channel) CaughtUp(name string) bool {
	i := slices.IndexFunc(c, func(s Store) bool { return s.Name == name && s.Statement != nil })
	if i < 0 {
		return false
	}
	own := c[i]
	done := own.Passed.Union(own.Archived.Twice)
	for _, other := range c {
		if other.Statement == nil {
			continue
		}
		if !other.Owed.Within(own.Owed.Union(done)) {
			return false
		}
		for track, copies := range other.Copies {
			if track >= len(own.Copies) || !copies.Minus(done).Within(own.Copies[track]) {
				return false
			}
		}
	}
	return len(own.Owed) > 0 || len(done) > 0
}

// NeedsStore reports whether a store has a segment that would be in fewer than two places without it. If it does not answer, that is
// not known, and it is needed until it can be released.
func (c Channel) NeedsStore(name string, given Slots) bool {
	if !slices.ContainsFunc(c, func(s Store) bool { return s.Name == name && s.Statement != nil }) {
		return c.Release(name, given) != nil
	}
	return len(c.without(func(s Store) bool { return s.Name == name }).twice) > 0
}

// OnlyAt returns the slots with a segment that is at one site, and in no other place that answers.
func (c Channel) OnlyAt(site outcome.Site) Slots {
	return c.without(func(s Store) bool { return s.Site == site }).once
}

// SurvivesAnySite reports whether every segment would still be in two places, whichever site were stopped.
func (c Channel) SurvivesAnySite() bool {
	for site := range outcome.Site(outcome.Sites) {
		if len(c.without(func(s Store) bool { return s.Site == site }).twice) > 0 {
			return false
		}
	}
	return true
}

// without returns the slots in which some stores have a segment that would lack its first place without them, and its second.
// A place is a site or an archive.
func (c Channel) without(isGone func(Store) bool) (lacking counted) {
	for _, gone := range c {
		if gone.Statement == nil || !isGone(gone) {
			continue
		}
		for track, copies := range gone.Copies {
			places := c.places(track, isGone)
			lacking.once, lacking.twice = lacking.once.Union(copies.Minus(places.once)), lacking.twice.Union(copies.Minus(places.twice))
		}
	}
	return lacking
}

// places counts those of a track's segments. Stores answer at slightly different times, so one's proof stands for all,
// and a voter counts for the slot that it is about to learn of.
func (c Channel) places(track int, isGone func(Store) bool) (places counted) {
	var sites [outcome.Sites]Slots
	for _, s := range c {
		if s.Statement == nil {
			continue
		}
		places.once, places.twice = places.once.Union(s.Archived.Once), places.twice.Union(s.Archived.Twice)
		if !isGone(s) && track < len(s.Copies) {
			sites[s.Site] = sites[s.Site].Union(s.Copies[track]).Union(s.Deciding)
		}
	}
	for _, slots := range sites {
		places.add(slots)
	}
	return places
}
