package agenda

import (
	"testing"
	"time"

	"lockstep/internal/store/policy"
)

func TestTimersDoNotPayForTimeInWhichTheStoreWasNotRunning(t *testing.T) {
	var q Queue
	e := q.NewEntry(1)
	for now := time.Duration(0); now < time.Minute; now += policy.Suspect {
		e.Wake(Live, now)
		visits(&q, now, 1)
		q.Spend(policy.Suspect, now)
		if q.Overdrawn(now) {
			t.Fatalf("one channel's timers are put off after %v", now)
		}
	}
}

func TestTimersThatAlwaysHaveWorkGetTheirShareOfTheTime(t *testing.T) {
	const span = time.Minute
	for _, took := range []time.Duration{10 * time.Millisecond, 150 * time.Millisecond} {
		var q Queue
		var now, spent time.Duration
		for ; now < span; now += policy.Tick {
			if !q.Overdrawn(now) {
				now, spent, q.visits = now+took, spent+took, 100
				q.Spend(took, now)
			}
		}
		if share := span / policy.TimersShare; spent < share || spent > share+policy.TimersBurst+2*took {
			t.Errorf("ticks of %v took %v of %v", took, spent, span)
		}
		onAir := q.Rest(Live, false, now)
		if stalled := q.Rest(Live, true, now); stalled <= onAir {
			t.Errorf("a stalled channel rests for %v, and one on air for %v", stalled, onAir)
		}
		if stalled := q.Rest(Live, true, now+5*time.Second); stalled != onAir {
			t.Errorf("with time to spare, a stalled channel still rests for %v", stalled)
		}
	}
}
