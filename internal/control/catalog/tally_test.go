package catalog

import (
	"slices"
	"testing"
	"time"
)

func TestARegionComesFurtherOnlyOnceADeadPackagersChannelsAreSpokenFor(t *testing.T) {
	r := newRig(t, map[string]time.Duration{"north": 30 * day})
	r.do(Command{Claim: &Claim{Region: "north", Archive: 7}})
	reaches := func(tally Tally, edition uint64) bool {
		tally.Hear(Progress{Region: "north", Packager: "heir", Archive: 7, Newest: At(r.now), Reached: r.ago(time.Minute), Edition: edition})
		due := tally.Due(r.State, map[string][]string{"north": {"dead", "heir"}}, r.now)
		return slices.ContainsFunc(due, func(c Command) bool { return c.Reach != nil })
	}
	handedOver := Tally{Excused: map[string]bool{"dead": true}, Editions: map[string]uint64{"heir": 5}}
	if reaches(Tally{}, 5) || reaches(handedOver, 4) || !reaches(handedOver, 5) {
		t.Errorf("before the handover: %v; before the heir has heard of it: %v; after: %v", reaches(Tally{}, 5), reaches(handedOver, 4), reaches(handedOver, 5))
	}
}
