package sim

import (
	"testing"

	"lockstep/test/openbug"
)

// One site's encoder is dead, a second has a blank primary, and the third has the backup. The mark is for one slot.
func TestTheActiveInputsBlankCopyAirsBeforeTheBackups(t *testing.T) {
	marked := func(t *testing.T) testing.TB {
		return openbug.Expect(t, "backup-beats-a-blank-primary", "/4049 has quality 4, and site 1 had 3")
	}
	playSeeds(t, marked, 250099003683)
}
