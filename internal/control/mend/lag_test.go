package mend

import (
	"testing"
	"time"

	"lockstep/internal/control/load"
)

// holdUp has b0 say that so many of 40 channels are late for a0.
func (r *rig) holdUp(late int) {
	r.reports["b0"].Holdups = nil
	if late > 0 {
		r.reports["b0"].Holdups = map[string]load.Holdup{"a0": {Late: late, Channels: 40}}
	}
}

func (r *rig) cutOffC(isCut bool) { r.down["c0"], r.down["c1"], r.down["c2"] = isCut, isCut, isCut }

func TestAStoreThatMakesSlotsLateShedsAShareAtOnce(t *testing.T) {
	for name, c := range map[string]struct {
		late  int
		fault func(*rig)
		want  string
	}{
		"a quarter are late":        {10, func(*rig) {}, "a1:20 a2:20"},
		"a tenth are":               {4, func(*rig) {}, "a1:8 a2:8"},
		"it is too slow to report":  {10, func(r *rig) { r.unheard["a0"] = true; r.run(4 * time.Second) }, "a1:20 a2:20"},
		"one other store is behind": {10, func(r *rig) { r.reports["a1"].Behind = time.Second }, "a2:40"},
		"one other store stalls":    {10, func(r *rig) { r.reports["a2"].Stalled = 0.3 }, "a1:40"},
		"every store stalls":        {10, func(r *rig) { r.stall(0.5, "a0", "a1", "a2") }, ""},
		"the others make slots late": {10, func(r *rig) {
			r.reports["b1"].Holdups = map[string]load.Holdup{"a1": {Late: 1, Channels: 1}, "a2": {Late: 1, Channels: 1}}
		}, ""},
		"the third site is just back": {10, func(r *rig) { r.cutOffC(false); r.run(20 * time.Second) }, ""},
		"the cluster is manual":       {10, func(r *rig) { r.plan.ManualPlacement = true }, ""},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 3, 40)
			r.cutOffC(true)
			r.run(5 * time.Second)
			c.fault(r)
			r.holdUp(c.late)
			r.run(time.Second)
			if len(r.made) > 0 && !r.made[0].From.Equal(r.now) {
				t.Errorf("at %v, the move is for %v", r.now, r.made[0].From)
			}
			r.expect(c.want)
		})
	}
}

func TestALateStoreShedsMoreOnlyOnceItsLastRoundHasShownOrMoreAreLate(t *testing.T) {
	r := newRig(t, 3, 40)
	r.cutOffC(true)
	r.holdUp(2)
	r.run(answersWithin)
	r.expect("a1:4 a2:4")
	r.run(time.Second)
	r.expect("a1:4 a2:4")
	r.holdUp(3)
	r.run(time.Second)
	r.expect("a1:2 a2:2")
}

func TestARelievedStoreGetsNoChannelsBackForAMinute(t *testing.T) {
	r := newRig(t, 2, 40)
	r.cutOffC(true)
	r.holdUp(10)
	r.run(time.Second)
	r.expect("a1:40")
	r.reports["b0"].Holdups = map[string]load.Holdup{"a1": {Late: 10, Channels: 40}}
	r.run(firstRest - time.Second)
	r.expect("")
	if r.Quick("a0") {
		t.Error("it may be given new channels")
	}
	r.run(2 * time.Second)
	r.expect("a0:40")
}

func TestAHostThatStallsIsLeftOnlyIfItsWorkWaitsLong(t *testing.T) {
	for behind, want := range map[time.Duration]string{80 * time.Millisecond: "", 400 * time.Millisecond: "a1:2 a1-enc:2"} {
		r := newRig(t, 2, 2)
		r.stall(0.17, "a0")
		r.reports["a0"].Behind, r.reports["a0-enc"].Behind = behind, behind
		r.run(time.Minute)
		r.expect(want)
	}
}

func TestAStoreThatIsCatchingUpAfterItsSitesReturnKeepsItsChannels(t *testing.T) {
	r := newRig(t, 3, 40)
	r.cutOffC(true)
	r.run(time.Minute)
	r.cutOffC(false)
	r.reports["c0"].Locked = 0.9
	r.run(catchUpTakes - time.Second)
	r.expect("")
	r.run(3 * time.Second)
	r.expect("c1:20 c2:20")
}

func TestAStoreWhoseLockIsBusyShedsNothingWhileItIsOnTime(t *testing.T) {
	r := newRig(t, 3, 40)
	r.reports["a0"].Locked, r.reports["a0"].Behind = 0.9, 80*time.Millisecond
	r.run(time.Minute)
	r.expect("")
	r.reports["a0"].Behind = costlyWait
	r.run(2 * overworkedAfter)
	r.expect("a1:20 a2:20")
}
