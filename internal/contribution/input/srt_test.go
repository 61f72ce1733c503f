package input

import (
	"testing"
	"time"
)

func TestASecondCallerTakesOverOnlyFromOneThatIsSilent(t *testing.T) {
	var taken string
	f, start := floor{take: func(p []byte) { taken += string(p) }}, time.Unix(1000, 0)
	for _, o := range []struct {
		caller int
		bytes  string
		ms     time.Duration
	}{{1, "a", 0}, {2, "x", 100}, {1, "b", 400}, {2, "x", 800}, {2, "c", 900}, {1, "x", 950}, {2, "d", 1000}} {
		f.offer(o.caller, []byte(o.bytes), start.Add(o.ms*time.Millisecond))
	}
	if taken != "abcd" {
		t.Errorf("it took %q", taken)
	}
}
