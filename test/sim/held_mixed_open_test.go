package sim

import (
	"testing"

	"lockstep/test/openbug"
)

// In each, a store is recovered while another site is down, and abstains from a slot that its site and the third made from different inputs.
func TestASlotThatARecoveredStoreAbstainsFromKeepsEveryTrack(t *testing.T) {
	marked := func(t *testing.T) testing.TB {
		return openbug.Expect(t, "held-slot-of-two-inputs-loses-a-track", "had every track from one input")
	}
	playSeeds(t, marked, 250099000036, 250099001787)
}
