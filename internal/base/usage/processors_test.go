package usage

import (
	"testing"
	"time"
)

func TestProcessorsFollowTheLoadUpAtOnceAndDownSoon(t *testing.T) {
	const tick = 20 * time.Millisecond
	var now, used time.Duration
	p, inUse := NewProcessors(32, now, used), 32
	for _, step := range []struct {
		what    string
		lasts   time.Duration
		wants   float64 // cores
		queue   time.Duration
		has     int
		changes int
	}{
		{"a light load", 5 * time.Second, 0.4, time.Millisecond, 1, 1},
		{"one long queue", tick, 0.4, time.Second, 1, 0},
		{"a load that nearly fills one", 5 * time.Second, 0.9, 0, 2, 1},
		{"a rush", 300 * time.Millisecond, 100, 0, 32, 4},
		{"a lasting one", 5 * time.Second, 100, 0, 32, 0},
		{"its end", time.Second, 0.1, 0, 1, 2},
		{"a crowded machine", 200 * time.Millisecond, 0.3, 8 * time.Millisecond, 32, 5},
	} {
		changes := 0
		for range step.lasts / tick {
			now, used = now+tick, used+time.Duration(min(step.wants, float64(inUse))*float64(tick))
			if count, changed := p.Tick(now, used, step.queue); changed {
				inUse, changes = count, changes+1
			}
		}
		if inUse != step.has || changes > step.changes {
			t.Errorf("after %s it uses %d processors, and changed that %d times", step.what, inUse, changes)
		}
	}
}
