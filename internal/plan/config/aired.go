package config

import (
	"time"

	"lockstep/internal/media/timeline"
)

// The plan says what operators intend, and stores that hear of a change late decide slots without it. These types
// record where that has happened, so that every interface can report what has aired.

// Aired is how a channel has differed from what was asked, or may have.
type Aired struct {
	// Cuts are those that the voters have yet to confirm, and the latest that they have overrun.
	Cuts []BlackoutCut `json:"cuts,omitempty"`
	// AskedEnd is the end that the plan had, if the stores have ended the channel at another.
	AskedEnd time.Time `json:"asked_end,omitzero"`
}

// BlackoutCut is a change that ends a blackout sooner, or calls it off.
type BlackoutCut struct {
	Blackout // with the latest end that a store might still go by
	// At is the first slot that was to be without it. That is From if it was called off.
	At timeline.Slot `json:"at"`
	// MadeAt is the first slot that had not begun when the change was made. The blackout has the earlier ones, whatever was asked.
	MadeAt timeline.Slot `json:"made_at"`
	// AiredTo is 0 until the voters have confirmed the cut. It is then the end of the last segment that has the blackout.
	AiredTo timeline.Slot `json:"aired_to,omitempty"`
}

// IsConfirmed reports whether the voters have said where the blackout has ended.
func (c BlackoutCut) IsConfirmed() bool { return c.AiredTo != 0 }

// AiredBreak is what the manifests have of a break that an operator has fired. It is recorded only if that is not what was asked.
type AiredBreak struct {
	From  time.Time `json:"from,omitzero"`
	Until time.Time `json:"until,omitzero"` // zero while it runs
	// Never says that its slots were decided without it.
	Never bool `json:"never,omitempty"`
}
