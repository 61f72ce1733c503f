package transcoder

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/test/openbug"
)

func TestALossJustAfterTheRateIsFirstStatedIsSeenAtOnce(t *testing.T) {
	const frame = time.Second / 60
	p := pace{stated: frame}
	var holes []time.Duration
	for _, picture := range []time.Duration{0, 3, 4, 5, 6, 7, 8} {
		if !p.follows(timeline.PTSOf(picture*frame), timeline.NewRatio(60, 1)) && picture > 0 {
			holes = append(holes, picture)
		}
	}
	if slices.Equal(holes, []time.Duration{4}) {
		openbug.Expect(t, "first-loss-at-60-hz-seen-late", "one picture late").Error("the loss is seen one picture late")
	} else if !slices.Equal(holes, []time.Duration{3}) {
		t.Errorf("it sees holes before the pictures %d", holes)
	}
}
