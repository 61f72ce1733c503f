package store

import (
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/anchor"
	"lockstep/test/openbug"
)

// Each site has its own encoding of a still picture, so no trial ends by its pictures. Then the first site's feed ends.
func TestASiteOnTrialAirsOnceTheFeedOnAirHasEnded(t *testing.T) {
	r, encoders := newFedTrio(t)
	r.hosts[0].OpenGate(outcome.Corrected)
	ahead := []time.Duration{0, 1600 * time.Millisecond, 3200 * time.Millisecond}
	r.feedAt(10*time.Second, encoders, 0)
	r.feedAt(30*time.Second, encoders, ahead...)
	bothOnTrial := func() bool {
		return r.hosts[1].news().anchors.IsOnTrial(anchor.Primary) && r.hosts[2].news().anchors.IsOnTrial(anchor.Primary)
	}
	if !bothOnTrial() {
		t.Fatal("the two later sites are not both on trial")
	}
	if r.feedFrom(1, 4*time.Second, encoders, ahead...); bothOnTrial() {
		openbug.Expect(t, "sites-on-trial-wait-for-a-dead-feed", "two segments").Errorf("both are on trial two segments after the feed on air ended")
	}
	if r.feedFrom(1, 12*time.Second, encoders, ahead...); bothOnTrial() {
		t.Error("both are still on trial after 16 s")
	}
}
