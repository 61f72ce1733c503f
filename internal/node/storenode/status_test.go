package storenode

import (
	"testing"

	"lockstep/internal/plan/config"
	"lockstep/internal/store"
)

func TestAChannelStallsAfterThreeSegmentsWhateverItsParts(t *testing.T) {
	for _, parts := range []int64{1, 6} {
		ch := &config.Channel{Parts: parts, End: config.Forever}
		status := store.ChannelStatus{Top: 600, Now: 600 + 3*parts}
		if stalled(status, ch) {
			t.Errorf("with %d parts, it has stalled within three segments", parts)
		}
		if status.Now++; !stalled(status, ch) {
			t.Errorf("with %d parts, it has not stalled after three segments", parts)
		}
	}
}
