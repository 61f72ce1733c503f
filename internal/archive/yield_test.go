package archive

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestChannelsOfOverloadedStoresAreRecordedOneAtATimeAndThenMoreAndMore(t *testing.T) {
	channels, turns := make([]yielding, 1000), new(atomic.Int32)
	for i := range channels {
		channels[i].turns = turns
	}
	for step, want := range []int{1, 1, 2, 4, 8, 16, 32, 64, 128, len(channels)} {
		now := time.Duration(step) * doublesEvery
		var releases []func()
		for i := range channels {
			release, ok := channels[i].try(step < 2, now)
			if ok {
				releases = append(releases, release)
			}
		}
		_, other := (&yielding{turns: turns}).try(false, now)
		if len(releases) != want || !other {
			t.Errorf("after %v, %d may go and not %d; one of other stores may: %t", now, len(releases), want, other)
		}
		for _, release := range releases {
			release()
		}
	}
}
