package anchorsim

import (
	"testing"

	"lockstep/test/openbug"
)

// The timestamps go back by under a second while one site's encoder restarts. The mark is for that site, and the one slot that they repeat.
func TestARestartedEncoderMakesNoSlotAgainFromRepeatedTimestamps(t *testing.T) {
	if _, violation := Run(9064, nil); violation != nil {
		openbug.Expect(t, "restarted-encoder-remakes-a-slot", "site 1 starts slot 3403037386 of the primary").Error(violation)
	}
}
