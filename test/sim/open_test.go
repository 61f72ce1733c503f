package sim

import (
	"testing"

	"lockstep/test/openbug"
)

func TestASlotThatTheSourceJumpsBackOverIsNoGap(t *testing.T) {
	if v := Run(3100080288, nil).Violation; v != nil {
		t.Error(v)
	}
}

func TestTheSeedsThatASweepFoundLateAreOnTime(t *testing.T) {
	if v := Run(3100012890, nil).Violation; v != nil {
		t.Error(v)
	}
	if v := Run(3100020882, nil).Violation; v != nil {
		openbug.Expect(t, "busy-stores-come-back-late", "late at").Error(v)
	}
	for _, seed := range []uint64{3100025885, 2000009104855} {
		if v := Run(seed, nil).Violation; v != nil {
			openbug.Expect(t, "busy-stores-late-after-site-loss", ": late").Errorf("seed %d: %v", seed, v)
		}
	}
	if v := Run(3200001502, nil).Violation; v != nil {
		openbug.Expect(t, "rare-seeds-late", "late at").Error(v)
	}
}
