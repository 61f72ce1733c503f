package timeline

import (
	"slices"
	"testing"
	"time"
)

const (
	frame = 40 * time.Millisecond
	today = 500_000 * time.Hour // the host's wall clock at Mono 0, since the epoch
)

func newClock() *Clock {
	return &Clock{Epoch: time.Unix(0, 0), Segment: 2 * time.Second, MaxSkew: 2 * time.Minute, RunLength: 3, RunTime: 3 * frame}
}

func at(mono time.Duration) Instant {
	return Instant{Mono: mono, Wall: time.Unix(0, 0).Add(today + mono)}
}

// observe shows the clock frames from a source that is so far ahead of the host.
func observe(c *Clock, from, ahead time.Duration, frames int) (verdicts []Verdict) {
	for i := range frames {
		mono := from + time.Duration(i)*frame
		verdicts = append(verdicts, c.Observe(at(mono), today+mono+ahead))
	}
	return verdicts
}

func expectAhead(t *testing.T, c *Clock, now Instant, want time.Duration) {
	t.Helper()
	if got := c.Now(now) - today - now.Mono; got != want {
		t.Errorf("the clock is %s ahead, want %s", got, want)
	}
}

func TestClockStartsFromTheWallAndThenIgnoresIt(t *testing.T) {
	c := newClock()
	c.Offset = time.Second
	expectAhead(t, c, at(time.Minute), time.Second)
	observe(c, time.Minute, -frame, 1)
	stepped := at(2 * time.Minute)
	stepped.Wall = stepped.Wall.Add(time.Hour)
	expectAhead(t, c, stepped, -frame)
	if got := c.Observe(stepped, today+stepped.Mono); got != Credible || !c.Anchored() {
		t.Errorf("after a step of the wall clock, a frame on time is %v", got)
	}
}

func TestClockFollowsASlowSourceButNoOldFrame(t *testing.T) {
	c := newClock()
	for i := range time.Duration(1000) {
		if got := c.Observe(at(i*frame), today+i*frame/2); got != Credible {
			t.Fatalf("frame %d is %v", i, got)
		}
	}
	end := at(999 * frame)
	c.Observe(end, c.Now(end)-time.Second)
	expectAhead(t, c, end, -999*frame/2)
}

func TestClockBelievesAJumpOnlyAfterARun(t *testing.T) {
	for _, jump := range []time.Duration{-time.Minute, time.Minute} {
		c := newClock()
		observe(c, 0, 0, 1)
		got := observe(c, frame, jump, 3)
		expectAhead(t, c, at(4*frame), 0)
		got = append(got, observe(c, 4*frame, jump, 2)...)
		expectAhead(t, c, at(time.Hour), jump)
		if want := []Verdict{StartsRun, ExtendsRun, ExtendsRun, BorneOut, Credible}; !slices.Equal(got, want) || c.Offset != jump {
			t.Errorf("jump of %s: got %v and an offset of %s", jump, got, c.Offset)
		}
	}
}

func TestClockIsNotMovedBy(t *testing.T) {
	for name, timestamps := range map[string]func(c *Clock, i time.Duration){
		"a burst of old frames":   func(c *Clock, i time.Duration) { c.Observe(at(0), today-time.Minute+i*frame) },
		"one frame, repeated":     func(c *Clock, i time.Duration) { c.Observe(at(i*frame), today+time.Minute) },
		"a run beyond the skew":   func(c *Clock, i time.Duration) { observe(c, i*frame, 3*time.Minute, 1) },
		"scattered timestamps":    func(c *Clock, i time.Duration) { observe(c, i*frame, (5+i%2*5)*time.Second, 1) },
		"a run among good frames": func(c *Clock, i time.Duration) { observe(c, i*frame, time.Minute, 1); observe(c, i*frame, 0, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newClock()
			observe(c, 0, 0, 1)
			for i := range time.Duration(100) {
				timestamps(c, i)
			}
			expectAhead(t, c, at(time.Minute), 0)
		})
	}
}

func TestClockWithDampingGoesByTheLastFrameOfEachBatch(t *testing.T) {
	c := newClock()
	c.Damping = 16
	const slower = 10 * time.Millisecond // with each segment
	for n := range time.Duration(50) {
		mono, delay := n*c.Segment, n*slower
		for _, before := range []time.Duration{1500 * time.Millisecond, 0} {
			c.Observe(at(mono), today+mono-delay-before)
			if off := c.Now(at(mono)) - (today + mono - delay); n > 0 && (off < -c.Segment/16 || off > 3*slower || before == 0 && off != 0) {
				t.Fatalf("in batch %d the clock is %s ahead of the source", n, off)
			}
		}
	}
}

func TestTimestampsThatOutrunRealTimeCannotWalkTheClockPastItsSkew(t *testing.T) {
	for _, step := range []time.Duration{0, -time.Hour} { // of the host's clock
		c := newClock()
		observe(c, 0, 0, 1)
		var now Instant
		for i := range time.Duration(600) {
			now = at(i * frame)
			now.Wall = now.Wall.Add(step)
			c.Observe(now, today+i*time.Second)
		}
		if ahead := c.Now(now) - today - now.Mono; ahead > c.MaxSkew+time.Second {
			t.Errorf("with the host's clock %v off, it is %v ahead", step, ahead)
		}
	}
}
