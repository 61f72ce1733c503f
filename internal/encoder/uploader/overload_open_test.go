package uploader

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

func TestAsAnOverloadBeginsMostOfTheChannelsThatFitStayOnAir(t *testing.T) {
	const channels, limit = 900, 600
	r := newCrowdRig(channels, func(int) int { return 0 })
	fewest := channels
	for n := range timeline.Slot(20) {
		r.endSlot(n)
		r.take(limit, Overloaded)
		fewest = min(fewest, r.onAir(0))
	}
	if fewest < limit/3 {
		t.Errorf("only %d channels stay on air", fewest)
	} else if fewest < limit*3/4 {
		openbug.Expect(t, "overload-stalls-too-many-channels", "fit").Errorf("%d channels stay on air, where %d fit", fewest, limit)
	}
}

func TestAnOverloadThatOutlastsKeepLosesNoSegment(t *testing.T) {
	const channels, limit = 90, 30
	const kept = int(DefaultKeep / (2 * time.Second))
	const slots = 3 * kept
	r := newCrowdRig(channels, func(int) int { return 0 })
	r.Abandoned = func(*config.Channel, int, timeline.Slot) {}
	for n := range timeline.Slot(slots) {
		r.endSlot(n)
		r.take(limit, Overloaded)
	}
	r.now += overloadLasts
	r.Tick(r.now)
	r.take(slots*channels, http.StatusOK)
	lost := slots * channels
	for _, got := range r.got {
		lost -= len(slices.Compact(slices.Sorted(slices.Values(got))))
	}
	if lost > (slots-kept)*(channels-limit) {
		t.Errorf("%d segments are lost, which is more than can have waited for all of keep", lost)
	} else if lost > 0 {
		openbug.Expect(t, "overload-outlasts-keep", "never sent").Errorf("%d of %d segments are never sent", lost, slots*channels)
	}
}
