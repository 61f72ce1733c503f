package supply

import (
	"slices"
	"testing"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/store/policy"
)

func TestTheRecordHasTheSlotsThatWerePassedOverAndNoMoreThanItsSpan(t *testing.T) {
	r, _, track := newChannel(t)
	for _, n := range []timeline.Slot{0, 1, 4, 2, 5} {
		track.NoteDelivered(first + n)
	}
	if got := track.Record(); got.Since != first || !slices.Equal(got.Flawed, span.Range[timeline.Slot](first+3, first+4)) {
		t.Errorf("the record is %+v", got)
	}
	for n := first + 6; n < first+2000; n += 2 {
		r.RunTo(n + 1)
		track.NoteDelivered(n)
	}
	if got := track.Record(); got.Since != 0 || len(got.Flawed) > int(policy.RecordSpan/r.Segment)+2 {
		t.Errorf("after a long run of losses it has %d bounds, since %d", len(got.Flawed), got.Since)
	}
}
