package anchorsim

import (
	"testing"

	"lockstep/test/openbug"
)

// The timestamps go back by under a second while one site's encoder restarts.
func TestARestartedEncoderMakesNoSlotAgainFromRepeatedTimestamps(t *testing.T) {
	bug := openbug.Expect(t, "restarted-encoder-remakes-a-slot", "again, from timestamps that have repeated")
	if _, violation := Run(9064, nil); violation != nil {
		bug.Error(violation)
	}
}
