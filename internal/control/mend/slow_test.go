package mend

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"lockstep/internal/control/draft"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

var seeds = flag.Uint64("seeds", 12, "how many random clusters to try")

// stall has some hosts' stores and encoders wait for a share of the time.
func (r *rig) stall(share float64, stores ...string) {
	for _, store := range stores {
		r.reports[store].Stalled, r.reports[store+"-enc"].Stalled = share, share
	}
}

// vet returns the moves that are safe, if every store that is up votes.
func (r *rig) vet(moves []draft.Reassignment) (safe []draft.Reassignment) {
	for _, m := range moves {
		var says [outcome.Sites]draft.StoreSays
		ch := r.plan.Channel(m.Channel)
		for site := range outcome.Site(outcome.Sites) {
			says[site] = draft.StoreSays{Voting: !r.down[r.plan.Tenures(site, ch).At(ch.SlotAt(r.now)).Store], Fed: !r.unfed[site]}
		}
		if IsSafe(m, says) {
			safe = append(safe, m)
		} else {
			r.NoteUnsafe(m)
		}
	}
	return safe
}

// users returns how many channels have a host's store now, and how many its encoder.
func (r *rig) users(store string) (ofStore, ofEncoder int) {
	site := r.plan.Store(store).Site
	for _, ch := range r.plan.Channels {
		if r.plan.Tenures(site, ch).At(ch.SlotAt(r.now)).Store == store {
			ofStore++
		}
		if r.plan.EncoderOf(site, ch) == store+"-enc" {
			ofEncoder++
		}
	}
	return ofStore, ofEncoder
}

func TestWhoLeavesASlowMachine(t *testing.T) {
	const both = "a1:2 a1-enc:2"
	for name, c := range map[string]struct {
		fault func(*rig)
		want  string
	}{
		"a host loses half its time":  {func(r *rig) { r.stall(0.5, "a0") }, both},
		"only its store does":         {func(r *rig) { r.reports["a0"].Stalled = 0.5 }, "a1:2"},
		"another site is away":        {func(r *rig) { r.stall(0.5, "a0"); r.down["b0"], r.down["b1"] = true, true }, "a1:2"},
		"one other site has no input": {func(r *rig) { r.stall(0.5, "a0"); r.unfed[1] = true }, "a1:2"},
		"neither other site has any":  {func(r *rig) { r.stall(0.5, "a0"); r.unfed[1], r.unfed[2] = true, true }, ""},
		"no site has any":             {func(r *rig) { r.stall(0.5, "a0"); r.unfed = [3]bool{true, true, true} }, both},
		"it loses a tenth":            {func(r *rig) { r.stall(0.1, "a0") }, both},
		"it loses a sixteenth":        {func(r *rig) { r.stall(0.06, "a0") }, ""},
		"it loses a thirtieth":        {func(r *rig) { r.stall(0.033, "a0") }, ""},
		"it is slow for 6 s":          {func(r *rig) { r.stall(0.5, "a0"); r.run(6 * time.Second); r.stall(0, "a0") }, ""},
		"the other loses a fifth":     {func(r *rig) { r.stall(0.5, "a0"); r.stall(0.2, "a1") }, ""},
		"the other is sick":           {func(r *rig) { r.reports["a0"].Stalled, r.reports["a1"].WriteTime = 0.5, time.Second }, ""},
		"the other has no room":       {func(r *rig) { r.reports["a0"].Stalled, r.reports["a1"].Cores = 0.5, 0.001 }, ""},
		"the other is on its host":    {func(r *rig) { r.shareHost(); r.reports["a0"].Stalled = 0.5 }, ""},
		"the cluster is manual":       {func(r *rig) { r.stall(0.5, "a0"); r.plan.ManualPlacement = true }, ""},
		"no other voter is left":      {func(r *rig) { r.reports["a0"].Stalled, r.down["b0"], r.down["c0"] = 0.5, true, true }, ""},
		"the channels are ending": {func(r *rig) {
			for _, ch := range r.plan.Channels {
				ch.End = ch.SlotAt(r.now.Add(worthLeaving))
			}
			r.stall(0.5, "a0")
		}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2, 2)
			c.fault(r)
			r.run(time.Minute)
			r.expect(c.want)
		})
	}
}

func TestASlowStoreIsTheLastChoiceForADeadOnesChannels(t *testing.T) {
	for groups, want := range map[int]string{2: "a1:2", 3: "a2:2"} {
		r := newRig(t, groups, 2)
		r.stall(0.5, "a1")
		r.run(time.Minute)
		r.down["a0"] = true
		r.run(FailedAfter)
		r.expect(want)
	}
}

// Each of two stores is slow whenever it has the channel.
func TestAChannelThatSlowsItsStoreSoonStopsMoving(t *testing.T) {
	r := newRig(t, 2, 1)
	ch := r.plan.Channels[0]
	for range 3600 {
		r.reports["a0"].Stalled, r.reports["a1"].Stalled = 0, 0
		r.reports[r.plan.Tenures(0, ch).At(ch.SlotAt(r.now)).Store].Stalled = 0.5
		ch.Assigned = ch.Assigned.Since(r.now.Add(-time.Minute))
		r.run(time.Second)
	}
	if len(r.made) < 2 || len(r.made) > 2*maxSpells { // after which each rests for over an hour
		t.Errorf("it has moved %d times in an hour", len(r.made))
	}
}

// runNoisily has each slow host's reports swing about a half, and the others' stay under a tenth.
func (r *rig) runNoisily(random *rand.Rand, d time.Duration, slow []string) {
	for range d / time.Second {
		for _, s := range r.plan.Stores() {
			r.stall(0.1*random.Float64(), s.Name)
			if slices.Contains(slow, s.Name) {
				r.stall(0.25+0.5*random.Float64(), s.Name)
			}
		}
		r.run(time.Second)
	}
}

// Two sites each get some slow hosts, and the third may be away.
func TestSlowHostsAreLeftWithin30SecondsOneSiteAtATimeAndOnlyOnce(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			groups := 2 + random.IntN(5)
			r := newRig(t, groups, slices.Repeat([]int{1 + random.IntN(20)}, groups)...)
			var slow []string
			sites, isAway := random.Perm(outcome.Sites), random.IntN(2) == 0
			for g := range groups {
				r.down[fmt.Sprintf("%c%d", 'a'+sites[2], g)] = isAway
			}
			for _, site := range sites[:2] {
				for _, g := range random.Perm(groups)[:random.IntN(groups)] {
					slow = append(slow, fmt.Sprintf("%c%d", 'a'+site, g))
				}
			}
			r.runNoisily(random, 30*time.Second, slow)
			for _, store := range slow {
				if ofStore, ofEncoder := r.users(store); ofStore > 0 || ofEncoder > 0 && !isAway {
					t.Errorf("%s still has %d channels, and its encoder %d", store, ofStore, ofEncoder)
				}
			}
			r.runNoisily(random, 2*time.Minute, slow)
			r.expectNeededAndApart(slow)
		})
	}
}

func (r *rig) expectNeededAndApart(slow []string) {
	for i, m := range r.made {
		if giver, _, _ := strings.Cut(m.Reason, " "); !slices.Contains(slow, strings.TrimSuffix(giver, "-enc")) {
			r.Errorf("%v is needless", m)
		}
		for _, earlier := range r.made[:i] {
			isRepeat := earlier.Site == m.Site && (earlier.Store == "") == (m.Store == "")
			overlaps := earlier.Site != m.Site && m.From.Sub(earlier.From) < config.MinNotice+2*time.Second
			if earlier.Channel == m.Channel && (isRepeat || overlaps) {
				r.Errorf("%v follows %v", m, earlier)
			}
		}
	}
}

func TestNothingMovesWhenEveryMachineIsSlowAndNobodyIsHeldToBlame(t *testing.T) {
	for seed := range *seeds {
		random := rand.New(rand.NewPCG(seed, 1))
		r := newRig(t, 4, 2, 2, 2, 2)
		var all []string
		for _, s := range r.plan.Stores() {
			all = append(all, s.Name)
		}
		r.runNoisily(random, time.Duration(random.IntN(90))*time.Second, all)
		r.runNoisily(random, 15*time.Second, nil)
		r.expect("")
		if i := slices.IndexFunc(all, func(store string) bool { return !r.Quick(store) }); i >= 0 {
			t.Errorf("with seed %d, %s may take no channels", seed, all[i])
		}
	}
}

func TestAStoreThatAbstainsAllowsNoMove(t *testing.T) {
	well, held := draft.StoreSays{Voting: true, Fed: true}, draft.StoreSays{Voting: true, Held: true, Fed: true}
	for _, says := range [][3]draft.StoreSays{{well, held, well}, {held, well, {Fed: true}}} {
		if IsSafe(draft.Reassignment{Site: 1, Store: "b1"}, says) {
			t.Errorf("it is safe with %+v", says)
		}
	}
}

// BenchmarkLeaving is the busiest round of 10,000 channels on 40 hosts at each site, when one at each site is slow.
func BenchmarkLeaving(b *testing.B) {
	r := newRig(b, 40, slices.Repeat([]int{250}, 40)...)
	r.stall(0.5, "a0", "b1", "c2")
	r.plan.ManualPlacement = true
	r.run(FailedAfter)
	r.plan.ManualPlacement = false
	for b.Loop() {
		r.attempts, r.slowPaces = nil, [outcome.Sites]*rate.Limiter{}
		if due := r.DecideSlow(r.survey.Room(r.now)); len(due) != 3*2*250 {
			b.Fatalf("it has %d moves", len(due))
		}
	}
}
