package storenode

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
)

func TestTheLocksShareIsOfTheTimeSinceItWasLastAsked(t *testing.T) {
	lock := &timedMutex{held: time.Second, since: timeline.Mono()}
	if first, second := lock.share(lock.since+4*time.Second), lock.share(lock.since+time.Second); first != 0.25 || second != 0 {
		t.Errorf("the shares are %v and %v", first, second)
	}
}
