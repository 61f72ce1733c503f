package evidence

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// maxSpells is how many of each Kind a channel remembers.
const maxSpells = 32

// Kind is what a Spell is of.
type Kind string

// The kinds.
const (
	Lost    Kind = "lost"    // this site's copies ranked below another's
	Differs Kind = "differs" // they did so only for being another encoding, which is no fault
	Blank   Kind = "blank"   // the best copies were black, frozen or silent
	Filled  Kind = "filled"  // this site's copies from the inactive input were published
)

// Spell is a run of slots that an operator should know of. It takes in breaks of less than a segment.
type Spell struct {
	Kind   Kind          `json:"kind"`
	Reason string        `json:"reason"`
	Track  int           `json:"track"` // the first on which it showed
	From   timeline.Slot `json:"from"`
	To     timeline.Slot `json:"to"`
}

// Spells returns the channel's, in the order that they began. It leaves out blank ones of fewer slots than longBlank.
func (b *Book) Spells(longBlank int64) []Spell {
	return slices.DeleteFunc(slices.Clone(b.spells), func(s Spell) bool { return s.Kind == Blank && s.To-s.From < longBlank })
}

// Current returns those that have not been seen to end.
func Current(spells []Spell, now timeline.Slot, perSegment int64) []Spell {
	return slices.DeleteFunc(spells, func(s Spell) bool { return s.To < now-(lately+1)*perSegment })
}

// Account is one track's comparison, for an operator.
type Account struct {
	Track     int                   `json:"track"`
	Sites     Set                   `json:"sites"`
	Outranked [outcome.Sites]string `json:"outranked"` // why each site's copy ranks below another's, if it does
}

// Account returns the case's.
func (c *Case) Account(track int) Account {
	a := Account{Track: track, Sites: c.Set}
	for site, place := range c.Ranking {
		a.Outranked[site] = place.Reason.String()
	}
	return a
}

func (b *Book) note(kind Kind, why Reason, k Key, perSegment int64) {
	count := 0
	for i := range b.spells {
		s := &b.spells[i]
		if s.Kind != kind {
			continue
		}
		if s.Reason == why.String() && s.From-perSegment <= k.Slot && k.Slot < s.To+perSegment {
			s.From, s.To = min(s.From, k.Slot), max(s.To, k.Slot+1)
			return
		}
		count++
	}
	if count == maxSpells {
		oldest := slices.IndexFunc(b.spells, func(s Spell) bool { return s.Kind == kind })
		b.spells = slices.Delete(b.spells, oldest, oldest+1)
	}
	b.spells = append(b.spells, Spell{kind, why.String(), k.Track, k.Slot, k.Slot + 1})
}
