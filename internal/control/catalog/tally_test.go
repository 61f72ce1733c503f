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

func TestAnArchiveIsClaimedOnceForAllItsPackagers(t *testing.T) {
	r := newRig(t, map[string]time.Duration{"north": 30 * day})
	var tally Tally
	packagers := []string{"first", "second", "third"}
	for i, archive := range []uint64{7, 8, 7} {
		tally.Hear(Progress{Region: "north", Packager: packagers[i], Archive: archive})
	}
	var claimed []uint64
	for _, command := range tally.Due(r.State, map[string][]string{"north": packagers}, r.now) {
		claimed = append(claimed, command.Claim.Archive)
	}
	if !slices.Equal(claimed, []uint64{7, 8}) {
		t.Errorf("the claims are of %v, want 7 and 8", claimed)
	}
}
