package outcome

import "unique"

// MaxCues is the most bytes that Cues may have.
const MaxCues = 20 << 10

// Cues is the ad breaks that touch a slot, as package cue codes them. It is decided with the channel's lead
// track. The zero Cues has none. Equal bytes make equal Cues, and the slots of one break share their memory.
type Cues struct{ coded unique.Handle[string] }

// CuesOf returns the Cues with those bytes.
func CuesOf(coded string) Cues {
	if coded == "" {
		return Cues{}
	}
	return Cues{unique.Make(coded)}
}

// IsZero reports whether there are no breaks.
func (c Cues) IsZero() bool { return c == Cues{} }

// Coded is the inverse of CuesOf.
func (c Cues) Coded() string {
	if c.IsZero() {
		return ""
	}
	return c.coded.Value()
}

// Cues returns those of the one track that may have any.
func (r Row) Cues() Cues {
	for i := range r.Tracks {
		if cues := r.Tracks[i].Cues; !cues.IsZero() {
			return cues
		}
	}
	return Cues{}
}
