package store

import (
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/anchor"
)

// The first site is on air, and the last has no feed. The second joins with an encoding of its own, whose pictures are never borne out.
func TestASiteOnTrialDoesNotEndItBySettingTheTime(t *testing.T) {
	r, encoders := newFedTrio(t)
	r.hosts[0].OpenGate(outcome.Corrected)
	r.feedAt(10*time.Second, encoders, 0)
	r.feedAt(30*time.Second, encoders, 0, 3*time.Second)
	joined := &r.hosts[1].news().anchors
	if placed := encoders[1].Anchors(anchor.Primary); len(placed) != 1 || !joined.IsOnTrial(anchor.Primary) {
		t.Errorf("its anchors are %v, and it is on trial: %v", placed, joined.IsOnTrial(anchor.Primary))
	}
	r.feedFrom(1, 14*time.Second, encoders, 0, 3*time.Second)
	if joined.IsOnTrial(anchor.Primary) {
		t.Error("it is still on trial, though it has long been the only one fed")
	}
}
