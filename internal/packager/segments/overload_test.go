package segments_test

import (
	"testing"
	"time"
)

func TestAReadWaitsItsTurnAtOverloadedStores(t *testing.T) {
	simulate(t, []*store{good(1500 * ms), good(1500 * ms)}, func(r *rig) {
		r.storesOverloaded = true
		r.liveTakes(1, 1500*ms)
		if again := r.stores[1].reads.Load(); again > 0 {
			r.Errorf("the second store was asked %d times", again)
		}
	})
}

func TestAnOverloadedStoreThatHangsIsStillPassedOver(t *testing.T) {
	simulate(t, []*store{good(never), good(ms)}, func(r *rig) {
		r.storesOverloaded = true
		r.liveTakes(1, 2001*ms)
	})
}

// To cancel a request is to close its connection.
func TestASmallReadThatLosesItsRaceIsCancelledOnlyIfItHangs(t *testing.T) {
	for takes, want := range map[time.Duration]int64{time.Second: 0, never: 1} {
		simulate(t, []*store{good(takes), good(ms)}, func(r *rig) {
			r.liveTakes(1, 251*ms)
			time.Sleep(5 * time.Second)
			if got := r.stores[0].cancelled.Load(); got != want {
				r.Errorf("a read that takes %v was cancelled %d times", takes, got)
			}
		})
	}
}
