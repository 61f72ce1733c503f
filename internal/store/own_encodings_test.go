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

// The first site has another programme, whose timestamps are an hour from the other two's.
func TestTwoSitesWithTheirOwnEncodingsOutvoteAnotherTimeBase(t *testing.T) {
	for _, apart := range []time.Duration{1200 * time.Millisecond, 1600 * time.Millisecond} {
		r, encoders := newFedTrio(t)
		r.hosts[0].OpenGate(outcome.Corrected)
		r.feedAt(20*time.Second, encoders, time.Hour)
		wrong := encoders[0].Anchors(anchor.Primary)
		r.feedAt(30*time.Second, encoders, time.Hour, 0, -apart)
		got := encoders[1].Anchors(anchor.Primary)
		if len(wrong) != 1 || len(got) == 0 || got[len(got)-1].Offset == wrong[0].Offset || encoders[1].Decided() != 2 {
			t.Errorf("with delays %v apart, the anchors went from %v to %v in %d decisions", apart, wrong, got, encoders[1].Decided())
		}
	}
}
