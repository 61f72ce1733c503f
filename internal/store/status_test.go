package store

import (
	"testing"
	"time"
)

func TestASiteIsUnfedAfterFourSegmentsWhateverItsParts(t *testing.T) {
	for _, parts := range []int64{1, 6} {
		r := afterOneSlot(t)
		a := r.hosts[0]
		cut := *r.ch
		cut.Parts = parts
		a.channelList[0].Cfg = &cut
		unfedAt := func(n int64) bool {
			now := r.now
			now.Mono, now.Wall = now.Mono+r.ch.Start(n).Sub(now.Wall)+time.Second, r.ch.Start(n).Add(time.Second)
			return a.Status(now).Channels[0].Unfed
		}
		if unfedAt(100 + 4*parts) {
			t.Errorf("with %d parts, it is unfed within four segments of a complete copy", parts)
		}
		if !unfedAt(101 + 4*parts) {
			t.Errorf("with %d parts, it is still fed after four segments without a copy", parts)
		}
	}
}
