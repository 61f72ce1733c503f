package comparison

import (
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/anchor"
)

// IsUnlikeOthers reports whether this site's slots have mostly been unlike those of two sites that agree.
func (ch *Channel) IsUnlikeOthers() bool { return ch.book.IsUnlikeOthers() }

// ForgetLikeness starts that count anew.
func (ch *Channel) ForgetLikeness() { ch.book.ForgetLikeness() }

// IsOnTrial reports whether this site's copies of some provenance may be out of place, and so must not be offered.
func (ch *Channel) IsOnTrial(p outcome.Provenance) bool {
	for input := range anchor.Inputs {
		if ch.anchors.IsOnTrial(input) && p.Input() == input.String() {
			return true
		}
	}
	return false
}

// BorneOut returns the inputs on trial whose pictures have turned out to be in place. It forgets the trials that are over.
func (ch *Channel) BorneOut() (inputs [anchor.Inputs]bool) {
	for input := range anchor.Inputs {
		if !ch.anchors.IsOnTrial(input) {
			ch.book.ForgetTrial(uint8(input))
		}
		inputs[input] = ch.book.IsBorneOut(uint8(input))
	}
	return inputs
}
