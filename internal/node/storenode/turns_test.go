package storenode

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store/policy"
)

func TestTheLocksShareIsOfTheTimeSinceItWasLastAsked(t *testing.T) {
	lock := &timedMutex{held: time.Second, since: timeline.Mono()}
	if first, second := lock.share(lock.since+4*time.Second), lock.share(lock.since+time.Second); first != 0.25 || second != 0 {
		t.Errorf("the shares are %v and %v", first, second)
	}
}

func TestAWholeTurnOfOtherWorkEarnsUploadStreamsOne(t *testing.T) {
	for streams := range int32(2) {
		lock := &timedMutex{observe: func(time.Duration) {}}
		lock.streams.Store(streams)
		lock.Lock()
		time.Sleep(policy.Turn)
		began := timeline.Mono()
		lock.Unlock()
		until := time.Duration(lock.streamsTurn.Load())
		lock.makeWay()
		if madeWay := until >= began+policy.Turn && timeline.Mono() >= until; madeWay != (streams > 0) {
			t.Errorf("with %d streams at work, the next turn made way: %t", streams, madeWay)
		}
	}
}
