package uploader

import (
	"testing"

	"lockstep/internal/media/timeline"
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
	marked := openbug.Expect(t, "overload-stalls-too-many-channels", "fit")
	if fewest < limit/3 {
		t.Errorf("only %d channels stay on air", fewest)
	} else if fewest < limit*3/4 {
		marked.Errorf("%d channels stay on air, where %d fit", fewest, limit)
	}
}
