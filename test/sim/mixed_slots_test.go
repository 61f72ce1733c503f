package sim

import "testing"

// In each, a store is recovered while another site is down, and abstains from a slot that its site and the third made from different inputs.
func TestASlotThatARecoveredStoreAbstainsFromKeepsEveryTrack(t *testing.T) {
	playSeeds(t, unmarked, 250099000036, 250099001787)
}

// One site's encoder is dead, a second has a blank primary, and the third has the backup.
func TestTheActiveInputsBlankCopyAirsBeforeTheBackups(t *testing.T) {
	playSeeds(t, unmarked, 250099003683)
}

// The voters end the lead track by a change of plan that the control log then loses.
func TestATrackThatTheVotersHaveEndedIsNoGapInAMixedSlot(t *testing.T) {
	playSeeds(t, unmarked, 250200000299)
}
