package store

import (
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

func TestAHoldCoversAnEarlySourceThatNoPlanInReachHasRecorded(t *testing.T) {
	switch beyond := heldAfterSlowBacklog(t, 40*time.Second, func(*config.Channel, time.Time) {}); {
	case beyond < -18:
		t.Errorf("the hold ends %d slots before the loss, and so short of the plan's own time", -beyond)
	case beyond < 2:
		openbug.Expect(t, "unrecorded-lead-narrows-the-hold", "too few").Errorf("it holds back %d slots too few", 2-beyond)
	}
}
