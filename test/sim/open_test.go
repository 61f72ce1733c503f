package sim

import (
	"testing"

	"lockstep/test/openbug"
)

func TestASlotThatTheSourceJumpsBackOverIsNoGap(t *testing.T) {
	if v := Run(3100080288, nil).Violation; v != nil {
		openbug.Expect(t, "jump-back-within-a-slot", "avoidable gap").Error(v)
	}
}

func TestTheSeedsThatASweepFoundLateAreOnTime(t *testing.T) {
	for _, seed := range []uint64{3100012890, 3100020882, 3100025885, 2000009104855} {
		if v := Run(seed, nil).Violation; v != nil {
			openbug.Expect(t, "rare-seeds-late", ": late").Errorf("seed %d: %v", seed, v)
		}
	}
}
