package health

import (
	"testing"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

func pass(c *Clock, d time.Duration) {
	c.Advance(timeline.Instant{Mono: c.Now.Mono + d})
	c.Tick()
}

// run ticks on time for so long, and hears those peers at each tick.
func run(c *Clock, d time.Duration, heard ...*Peer) {
	for range d / policy.Tick {
		pass(c, policy.Tick)
		for _, p := range heard {
			p.Hear(&wire.Header{Echo: c.Running()}, true)
			p.Review()
		}
	}
}

func livePeer() (*Clock, *Peer) {
	clock := NewClock(timeline.Instant{})
	roster := NewRoster(&clock)
	p := roster.Add("b")
	p.IsStore = true
	run(&clock, time.Second, p)
	return &clock, p
}

func TestAPauseAddsLittleRunningTimeAndLeavesTheStoreOverloadedForAWhile(t *testing.T) {
	c, _ := livePeer()
	before := c.Running()
	pass(c, time.Minute)
	if c.RanSince(before) > policy.MaxTickCredit || !c.Overloaded() || c.ResumedAt() != c.Running() {
		t.Fatalf("after the pause the clock is %+v", c)
	}
	run(c, policy.CaughtUp+policy.MaxBacklogTime+policy.Tick)
	if c.Overloaded() {
		t.Error("it stays overloaded")
	}
}

func TestASilentPeerIsSuspectedAndThenUnreachable(t *testing.T) {
	for silence, want := range map[time.Duration]Standing{0: Ready, policy.Suspect + 2*policy.Tick: Suspected, policy.HeardWithin + 2*policy.Tick: Unreachable} {
		c, p := livePeer()
		run(c, silence)
		changed := p.Review()
		if p.Standing() != want || changed != (want != Ready) || p.Ejection.Grave(p.clock.Now.Mono) != (want == Unreachable) {
			t.Errorf("after %v its standing is %d, and changed is %v", silence, p.Standing(), changed)
		}
	}
}

func TestAStoreThatWasPausedBlamesNobodyAndTrustsNoOldEcho(t *testing.T) {
	c, p := livePeer()
	echo := c.Running()
	pass(c, time.Minute)
	p.Hear(&wire.Header{Echo: echo}, true)
	p.Review()
	if p.Live() || p.Ejection.Applies(p.clock.Now.Mono) {
		t.Errorf("live: %v; suspected: %v", p.Live(), p.Ejection.Applies(p.clock.Now.Mono))
	}
}

func TestAPenaltyDoublesOnlyIfTheFaultSoonComesAgain(t *testing.T) {
	for again, want := range map[time.Duration]time.Duration{5: 10, 15: 20, 25: 10} {
		var p Penalty
		p.Impose(0, 10)
		p.Impose(again, 10)
		if !p.Applies(again+want-1) || p.Applies(again+want) {
			t.Errorf("after a second fault at %d it is %+v", again, p)
		}
	}
}

func TestAStampIsSavedOnceForEachChange(t *testing.T) {
	clock := NewClock(timeline.Instant{})
	roster, restarted := NewRoster(&clock), NewRoster(&clock)
	p := roster.Add("b")
	p.Stamp.Position, p.GivingUp.Ours = 7, 9
	c := codec.Reader(roster.AppendChanged(nil)[1:])
	c.BeginFrame()
	restarted.Replay(c)
	if got := restarted.Named("b"); got.Stamp != p.Stamp || got.GivingUp != p.GivingUp {
		t.Errorf("it comes back as %+v", got)
	}
	if len(roster.AppendChanged(nil)) > 0 {
		t.Error("it is saved again")
	}
}
