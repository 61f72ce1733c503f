package timeline

import (
	"testing"
	"time"
)

func TestMonoCountsASuspendAndNoOtherStep(t *testing.T) {
	var asleep time.Duration
	s := sleeps{ask: func() time.Duration { return asleep }}
	for _, c := range []struct {
		what                      string
		awake, wall, asleep, want time.Duration
	}{
		{"running", time.Second, time.Second, 0, time.Second},
		{"a suspend", 2 * time.Second, 32 * time.Second, 30 * time.Second, 32 * time.Second},
		{"running again", 3 * time.Second, 33 * time.Second, 30 * time.Second, 33 * time.Second},
		{"a step forward", 4 * time.Second, time.Hour, 30 * time.Second, 34 * time.Second},
		{"a step back, and a reading that falls short", 5 * time.Second, -time.Hour, 30*time.Second - 1, 35 * time.Second},
	} {
		if asleep = c.asleep; s.including(c.awake, c.wall) != c.want {
			t.Errorf("after %s: %v, want %v", c.what, s.including(c.awake, c.wall), c.want)
		}
	}
}

func TestNowIncludesWhatTheHostSlept(t *testing.T) {
	defer func() { slept = sleeps{ask: hostSlept} }()
	if got := hostSlept(); got > 0 || got < -2*stepNoticed {
		t.Errorf("a host that is awake has slept %v", got)
	}
	before := Mono()
	slept.ask = func() time.Duration { return time.Hour }
	slept.lead.Add(-int64(time.Hour)) // as if the wall clock had run on alone
	if passed := Now().Mono - before; passed < time.Hour {
		t.Errorf("an hour's suspend took %v", passed)
	}
}
