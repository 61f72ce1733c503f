package transcoder_test

import (
	"slices"
	"testing"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/anchor"
	"lockstep/test/openbug"
)

// The primary dies while every store is down. Encoders that have restarted since keep both inputs unread.
func TestEncodersThatRestartWhileStoresAreDownMakeTheBackupsSlots(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		all, a, b := newSites(t, withBackup), newPlayout(anchor.Primary), newPlayout(anchor.Backup)
		all.play(4*perSlot, a, b)
		all.down = [outcome.Sites]bool{true, true, true}
		all.play(2*perSlot, a, b)
		for i := 0; restarts && i < len(all.at); i++ {
			all.restart(i)
		}
		all.play(4*perSlot+5, a, b)
		all.play(10*perSlot, b)
		for i := range all.down {
			all.restartStore(i)
			all.down[i] = false
		}
		all.play(8*perSlot, b)
		whole := all.expectInStep()
		switch {
		case slices.Min(whole[7:10]) != outcome.Sites, slices.Min(whole[22:27]) != outcome.Sites, !restarts && slices.Min(whole[10:22]) != outcome.Sites:
			t.Errorf("with a restart %v, so many sites made each slot: %v", restarts, whole)
		case slices.Min(whole[10:22]) != outcome.Sites:
			openbug.Expect(t, "restarted-encoders-lose-the-backup", "are lost").Errorf("the backup's slots are lost: %v", whole)
		}
	}
}
