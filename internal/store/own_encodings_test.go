package store

import (
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/anchor"
)

// Each site has an encoding of its own, so no marks show that the three are one time base.
func TestSitesWithTheirOwnEncodingsAndDelaysSettleOnOneAnchor(t *testing.T) {
	for _, apart := range []time.Duration{1200 * time.Millisecond, 1600 * time.Millisecond} {
		r, encoders := newFedTrio(t)
		r.hosts[0].OpenGate(outcome.Corrected)
		r.feedAt(30*time.Second, encoders, apart, 0, -apart)
		for site, e := range encoders {
			if got := e.Anchors(anchor.Primary); len(got) != 1 || e.Decided() != 1 {
				t.Errorf("with delays %v apart, site %d has the anchors %v after %d decisions", apart, site, got, e.Decided())
			}
		}
	}
}
