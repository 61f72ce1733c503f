package mend

import (
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"
)

// work has each store locked for so much of the time by a hundred channels, and runs.
func (r *rig) work(d time.Duration, costs map[string]float64) {
	for range d / time.Second {
		for store, cost := range costs {
			channels, _ := r.users(store)
			r.reports[store].Locked = min(1, cost*float64(channels)/100)
		}
		r.run(time.Second)
	}
}

func TestAnOverworkedStoreShedsWhatOthersHaveTimeFor(t *testing.T) {
	for name, c := range map[string]struct {
		costs       [3]float64
		fault       func(*rig)
		least, most int // of a0's hundred channels that stay
	}{
		"one store's host is slow":     {costs: [3]float64{0.7, 0.2, 0.2}, least: 60, most: 70},
		"it is far behind":             {costs: [3]float64{2, 0.2, 0.2}, least: 0, most: 0},
		"another site is away":         {[3]float64{0.7, 0.2, 0.2}, func(r *rig) { r.down["b0"], r.down["b1"], r.down["b2"] = true, true, true }, 60, 70},
		"the others have little time":  {costs: [3]float64{0.72, 0.4, 0.4}, least: 75, most: 90},
		"so they have, and it is full": {costs: [3]float64{9, 0.44, 0.44}, least: 25, most: 50},
		"it is busy, and keeps up":     {costs: [3]float64{0.55, 0.2, 0.2}, least: 100, most: 100},
		"every store is overworked":    {costs: [3]float64{0.9, 0.8, 0.7}, least: 100, most: 100},
		"most are":                     {costs: [3]float64{0.9, 0.8, 0.2}, least: 100, most: 100},
		"it stalls, and one is busy":   {[3]float64{0.2, 0.1, 0.4}, func(r *rig) { r.reports["a0"].Stalled = 0.5 }, 0, 0},
		"it is locked for a few turns": {[3]float64{0.3, 0.2, 0.2}, func(r *rig) { r.reports["a0"].Locked = 1; r.run(4 * time.Second) }, 100, 100},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, costs := newRig(t, 3, 100, 100, 100), map[string]float64{"a0": c.costs[0], "a1": c.costs[1], "a2": c.costs[2]}
			r.work(20*time.Second, map[string]float64{"a1": min(c.costs[1], wellLocked), "a2": min(c.costs[2], wellLocked)})
			if c.fault != nil {
				c.fault(r)
			}
			r.work(2*time.Minute, costs)
			made := len(r.made)
			r.work(time.Minute, costs)
			if kept, _ := r.users("a0"); kept < c.least || kept > c.most || len(r.made) != 100-kept || len(r.made) != made {
				t.Errorf("a0 keeps %d channels, after %d moves and %d later ones", kept, made, len(r.made)-made)
			}
			limit := wellLocked
			if r.reports["a0"].Locked >= fullyLocked {
				limit = tooLocked
			}
			for _, taker := range []string{"a1", "a2"} {
				if locked := r.reports[taker].Locked; locked > max(limit+0.01, costs[taker]) {
					t.Errorf("%s is locked for %.2f of the time", taker, locked)
				}
			}
			if made > 0 && c.costs[0] > tooLocked && !strings.Contains(r.made[0].Reason, "a0 is overworked") {
				t.Errorf("the reason is %q", r.made[0].Reason)
			}
		})
	}
}

// A taker that became overworked would give the channels back to the store that they had left.
func TestAFullStoresChannelsOverworkNoTakerThatPaysDoubleForThem(t *testing.T) {
	const own = 100
	r := newRig(t, 4, own, own, own, own)
	for second := range 5 * 60 {
		for store, cost := range map[string]float64{"a0": 2, "a1": 0.4, "a2": 0.4, "a3": 0.4} {
			if second < 20 {
				cost = 0.4
			}
			channels, _ := r.users(store)
			r.reports[store].Locked = min(1, cost*float64(channels+max(0, channels-own))/own)
			if store != "a0" && r.reports[store].Locked > tooLocked+0.01 {
				t.Fatalf("%s is locked for %.2f of the time", store, r.reports[store].Locked)
			}
		}
		r.run(time.Second)
	}
	if kept, _ := r.users("a0"); kept > 30 || len(r.made) != own-kept {
		t.Errorf("a0 keeps %d channels, after %d moves", kept, len(r.made))
	}
}

func TestAStoreThatIsLeftInManyRoundsKeepsToItsTakers(t *testing.T) {
	r := newRig(t, 9, 40)
	r.reports["a0"].Stalled = 0.5
	r.slowPaces[0] = rate.NewLimiter(2, 4)
	r.run(time.Minute)
	r.expect("a1:10 a2:10 a3:10 a4:10")
}

func TestAnIdleStoresOwnWorkIsNotTakenForTheCostOfAChannel(t *testing.T) {
	r := newRig(t, 2, 2)
	r.reports["a0"].Stalled, r.reports["a0"].Locked, r.reports["a1"].Locked = 0.5, 0.3, 0.3
	r.run(time.Minute)
	r.expect("a1:2")
}

func TestABusyStoreIsTheLastChoiceForADeadOnesChannels(t *testing.T) {
	r := newRig(t, 3, 2)
	r.reports["a1"].Locked = 0.5
	r.run(time.Minute)
	r.down["a0"] = true
	r.run(FailedAfter)
	r.expect("a2:2")
}
