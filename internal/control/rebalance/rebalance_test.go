package rebalance

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/load"
	"lockstep/internal/plan/config"
)

var seeds = flag.Uint64("seeds", 6, "how many random clusters to try")

func pin(ch *config.Channel) { ch.Pinning = config.Pinned }

func TestANewGroupTakesWholeChannels(t *testing.T) {
	w := newWorld(t, 3)
	w.add(60, "small", 0)
	w.add(60, "small", 1)
	w.expectNoMove(firstProbation - time.Second)
	moves := w.run(3 * time.Minute)
	for _, node := range []string{"a-store-2", "c-store-2", "b-encoder-2", "north-2-1"} {
		if w.count(node) < 35 || w.count(node) > 40 {
			t.Errorf("%s has %d channels", node, w.count(node))
		}
	}
	if w.split() > 0 || len(moves) > 8*40 {
		t.Errorf("after %d moves, %d channels have stores in several groups", len(moves), w.split())
	}
	w.expectNoMove(2 * stayFor)
}

func TestAMoveThatHasYetToTakeEffectCountsInTheNextRound(t *testing.T) {
	for channels := 16; channels <= 48; channels += 4 {
		w := newWorld(t, 2)
		w.add(channels, "small", 0)
		for _, s := range w.run(2 * time.Minute) {
			if s.from == "a-store-1" {
				t.Fatalf("of %d channels it was given too many: %v", channels, s)
			}
		}
	}
}

// Hosts differ in size, and their processor time swings by half. Some nodes die for a while, and some groups are drained.
func TestAnyClusterSettlesWithinAQuarterOfItsMedian(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			groups := 2 + random.IntN(4)
			w := newWorld(t, groups)
			for _, node := range w.Nodes.Nodes() {
				cores, noise := float64(4+4*random.IntN(2)), rand.New(rand.NewPCG(random.Uint64(), 0))
				w.reports[node.Name] = func() load.Report {
					busy := (0.1 + w.Peak(node.Name, load.Moment(w.now)).Cores) * (1 + noise.Float64())
					return load.Report{Cores: cores, Busy: busy, Stalled: 0.2 * noise.Float64()}
				}
			}
			for range 3 * groups {
				w.add(20, []string{"small", "large"}[random.IntN(2)], random.IntN(1+random.IntN(groups)))
			}
			for range 3 {
				node, group := w.Nodes.Nodes()[random.IntN(8*groups)].Name, random.IntN(groups)
				report := w.reports[node]
				w.reports[node] = nil
				w.setDrain(group, random.IntN(3) == 0)
				w.run(time.Duration(random.IntN(90)) * time.Second)
				w.reports[node] = report
				w.setDrain(group, false)
			}
			w.run(30 * time.Minute)
			for _, site := range w.Nodes.Sites {
				var shares []float64
				for _, s := range site.Stores {
					shares = append(shares, w.Peak(s.Name, load.Moment(w.now)).Cores/w.Health(s.Name).Cores)
				}
				slices.Sort(shares)
				if slices.Max(shares) > 1.25*shares[(groups-1)/2] {
					t.Errorf("the stores of %s have %.4f", site.Name, shares)
				}
			}
			w.expectNoMove(stayFor + time.Minute)
		})
	}
}

func TestChannelsThatArePinnedTiedOrEndingStay(t *testing.T) {
	w := newWorld(t, 2)
	w.add(10, "small", 0, pin)
	w.add(10, "small", 0, func(ch *config.Channel) { ch.End = ch.SlotAt(w.now.Add(worthMoving)) })
	w.expectNoMove(10 * time.Minute)
	w.add(10, "small", 0, func(ch *config.Channel) { ch.External = true })
	w.Nodes.Sites[1].Ingest = "b:1"
	w.run(5 * time.Minute)
	w.expectCount(0, "a-store-1", "c-store-1")
	w.expectCount(10, "b-store-1")
}

func TestNothingMovesWhileAnotherSiteIsDisturbed(t *testing.T) {
	for _, node := range []string{"c-store-0", "c-encoder-0"} {
		w := newWorld(t, 2)
		w.add(20, "small", 0)
		w.reports[node] = nil
		w.run(5 * time.Minute)
		w.expectCount(20, "a-store-0", "b-store-0", "a-encoder-0")
	}
}

func TestADrainedGroupIsEmptiedAndGetsItsPinnedChannelsBack(t *testing.T) {
	w, nodes := newWorld(t, 3), []string{"a-store-0", "c-store-0", "b-encoder-0", "north-0-0", "north-0-1"}
	w.add(30, "small", 0, pin)
	w.add(5, "small", 0, pin, func(ch *config.Channel) { ch.First = ch.SlotAt(w.now.Add(time.Hour)) })
	w.setDrain(0, true)
	w.run(3 * time.Minute)
	w.expectCount(0, nodes...)
	if w.split() > 0 {
		t.Errorf("%d channels have stores in several groups", w.split())
	}
	w.setDrain(0, false)
	w.run(4 * time.Minute)
	w.expectCount(35, nodes...)
	w.expectNoMove(2 * stayFor)
}

func TestAManualClusterMovesOnlyWhatIsDrained(t *testing.T) {
	w := newWorld(t, 2)
	w.add(10, "small", 0)
	w.Nodes.ManualPlacement, w.reports["north-0-0"] = true, nil
	w.expectNoMove(3 * time.Minute)
	w.setDrain(0, true)
	w.run(3 * time.Minute)
	w.expectCount(0, "a-store-0", "north-0-0", "north-0-1")
}

func TestADrainStopsWhereThereIsNoRoomAndSaysWhy(t *testing.T) {
	w := newWorld(t, 2)
	w.add(10, "small", 0, pin)
	w.says("a-store-1", load.Report{Cores: 4, Disk: 3 * load.StoreDemand(w.Nodes, w.Active["ch0"], 0).Disk})
	w.setDrain(0, true)
	w.run(3 * time.Minute)
	w.expectCount(3, "a-store-1")
	if len(w.Stuck()) != 1 || !strings.Contains(w.Stuck()["a-store-0"], "a-store-1 would need") {
		t.Errorf("it says %v", w.Stuck())
	}
}

func TestADrainThatWaitsSaysWhatFor(t *testing.T) {
	for why, hinder := range map[string]func(*world){
		"ch0 waits for b-encoder-0": func(w *world) { w.reports["b-encoder-0"] = nil },
		"ch0 waits for c-store-0":   func(w *world) { w.reports["c-store-0"] = nil },
		"another site to be fed":    func(w *world) { w.LeaveAlone("ch0", w.now) },
	} {
		w := newWorld(t, 2)
		w.add(1, "small", 0, pin)
		w.run(time.Minute)
		hinder(w)
		w.run(failedAfter)
		w.Nodes.Sites[0].Stores[0].Drain = true
		w.expectNoMove(time.Minute)
		if !strings.Contains(w.Stuck()["a-store-0"], why) {
			t.Errorf("it says %v, want %q", w.Stuck(), why)
		}
	}
}

func TestAStoreThatIsMeasuredToBeOverloadedShedsAndIsNotFilledAgain(t *testing.T) {
	w := newWorld(t, 3)
	for group := range 3 {
		w.add(100, "large", group)
	}
	busy := func() float64 { return 13 * w.Peak("a-store-0", load.Moment(w.now)).Cores }
	w.reports["a-store-0"] = func() load.Report { return load.Report{Cores: 4, Busy: busy()} }
	w.run(20 * time.Minute)
	if busy() > 3.5 || busy() < 2 {
		t.Errorf("it uses %.2f cores, for %d channels", busy(), w.count("a-store-0"))
	}
	w.expectNoMove(30 * time.Minute)
}

func TestASlowStoreIsGivenNothingThatAnotherCanTake(t *testing.T) {
	w := newWorld(t, 3)
	w.add(20, "small", 0)
	w.says("a-store-1", load.Report{Cores: 4, Stalled: 0.5})
	w.run(5 * time.Minute)
	w.Nodes.Sites[0].Stores[0].Drain = true
	w.run(5 * time.Minute)
	w.expectCount(20, "a-store-2")
}

func TestAFailedPackagerHandsOverInTenSecondsAndComesBackEverMoreSlowly(t *testing.T) {
	slow := func() load.Report { return load.Report{Cores: 4, Stalled: 0.5} }
	for reason, report := range map[string]func() load.Report{"silent": nil, "short of processor time": slow} {
		w := newWorld(t, 2)
		w.add(20, "small", 0, pin)
		w.run(time.Minute)
		for _, probation := range []time.Duration{4 * time.Minute, 16 * time.Minute} {
			w.reports["north-0-0"] = report
			w.expectNoMove(failedAfter - time.Second)
			moves := w.run(time.Second)
			if len(moves) != 20 || !strings.Contains(moves[0].reason, reason) {
				t.Fatalf("the moves are %v", moves)
			}
			w.says("north-0-0", load.Report{Cores: 4})
			w.expectNoMove(probation - time.Second)
			w.run(time.Minute)
			w.expectCount(20, "north-0-0")
		}
		for _, ch := range w.Active {
			if len(ch.Assigned.Owners) > 0 {
				t.Errorf("%s still has %v", ch.Name, ch.Assigned.Owners)
			}
		}
	}
}

func TestAFailedPackagersChannelsGoToFewOthers(t *testing.T) {
	const groups, each = 10, 40
	w := newWorld(t, groups)
	for group := range groups {
		w.add(each, "small", group)
	}
	w.run(time.Minute)
	w.reports["north-0-0"] = nil
	w.run(failedAfter)
	w.expectCount(0, "north-0-0")
	takers := slices.DeleteFunc(w.Nodes.Packagers(), func(p config.Packager) bool { return p.Region != "north" || w.count(p.Name) <= each })
	if len(takers) > 6 {
		t.Errorf("%d of %d packagers have taken some", len(takers), 2*groups)
	}
	w.expectNoMove(2 * time.Minute)
}

func TestAMemberThatWasCutOffPutsNobodyOnProbation(t *testing.T) {
	w := newWorld(t, 2)
	w.add(20, "small", 0, pin)
	w.run(time.Minute)
	reports := w.reports
	w.reports = nil
	w.expectNoMove(time.Minute)
	w.reports = reports
	w.expectNoMove(failedAfter)
	w.reports["north-0-0"] = nil
	w.run(failedAfter)
	w.expectCount(0, "north-0-0")
}

func TestTheSlowerOfOnlyTwoPackagersBecomesTheSecondOwner(t *testing.T) {
	w := newWorld(t, 1)
	w.add(20, "small", 0)
	w.says("north-0-0", load.Report{Cores: 4, Stalled: 0.5})
	away := w.run(time.Minute)
	for _, ch := range w.Active {
		if w.Nodes.Owners("north", ch) != [2]string{"north-0-1", "north-0-0"} {
			t.Errorf("%s has %v", ch.Name, w.Nodes.Owners("north", ch))
		}
	}
	w.says("north-0-0", load.Report{Cores: 4})
	back := w.run(10 * time.Minute)
	if len(back) != len(away) {
		t.Errorf("%d went, and %d came back", len(away), len(back))
	}
}

func TestPackagersOnABusyHostKeepTheirChannels(t *testing.T) {
	w := newWorld(t, 2)
	w.add(20, "small", 0, pin)
	for i, p := range w.Nodes.Packagers() {
		w.says(p.Name, load.Report{Cores: 4, Stalled: 0.4 - 0.08*float64(i)})
	}
	w.expectNoMove(5 * time.Minute)
}

func TestABusySpellOfAWholeRegionPutsNoPackagerOnProbation(t *testing.T) {
	w := newWorld(t, 2)
	w.add(20, "small", 0, pin)
	for _, stalled := range []float64{0.5, 0} {
		for _, p := range w.Nodes.Packagers() {
			w.says(p.Name, load.Report{Cores: 4, Stalled: stalled})
		}
		w.expectNoMove(time.Minute)
	}
	w.says("north-0-0", load.Report{Cores: 4, Stalled: 0.5})
	w.run(failedAfter)
	w.expectCount(0, "north-0-0")
}

// Up to half of a region's packagers are slow, which is more than it can spare, but never both of a group.
func TestNoProxyFetchesFromASlowPackagerAfter30Seconds(t *testing.T) {
	for seed := range *seeds {
		random := rand.New(rand.NewPCG(seed, 2))
		groups := 1 + random.IntN(20)
		w, slow := newWorld(t, groups), map[string]bool{}
		for group := range groups {
			w.add(10, "small", group, pin)
		}
		w.run(time.Minute)
		for _, group := range random.Perm(groups)[:1+random.IntN(groups)] {
			name := fmt.Sprintf("north-%d-%d", group, random.IntN(2))
			slow[name], w.reports[name] = true, func() load.Report { return load.Report{Cores: 4, Stalled: 0.25 + float64(w.now.Unix()%3)/4} }
		}
		w.run(30 * time.Second)
		for _, ch := range w.Active {
			if owners := w.Nodes.Owners("north", ch); slow[owners[0]] {
				t.Fatalf("with seed %d, %s has %v", seed, ch.Name, owners)
			}
		}
		w.expectNoMove(2 * time.Minute)
	}
}

func TestAChannelWhoseAudienceSlowsItsOwnerDoesNotGoRoundTheRegion(t *testing.T) {
	w := newWorld(t, 4)
	w.add(1, "small", 0)
	for _, p := range w.Nodes.Packagers() {
		w.reports[p.Name] = func() load.Report {
			if w.Nodes.Owners("north", w.Active["ch0"])[0] == p.Name {
				return load.Report{Cores: 4, Stalled: 0.5}
			}
			return load.Report{Cores: 4}
		}
	}
	moves := w.run(4 * time.Minute)
	if len(moves) != 3 || w.count(moves[2].from) != 1 { // two packagers give it up, and the third only becomes its second owner
		t.Errorf("the moves are %v", moves)
	}
}

func TestAMoveNeedsThreeVotersAndAnotherSiteThatIsFed(t *testing.T) {
	well, unfed := draft.StoreSays{Voting: true, Fed: true}, draft.StoreSays{Voting: true}
	for says, want := range map[[3]draft.StoreSays]bool{
		{well, well, unfed}: true, {unfed, unfed, unfed}: true, {unfed, well, unfed}: false, {well, well, {}}: false, {well, {Fed: true}, well}: false,
		{well, well, {Voting: true, Held: true, Fed: true}}: false,
	} {
		if IsSafe(draft.Reassignment{Site: 1}, says) != want {
			t.Errorf("with %+v, it is not %v", says, want)
		}
	}
}

// BenchmarkRound is the busiest round of 10,000 channels, when two groups join twenty.
func BenchmarkRound(b *testing.B) {
	w := newWorld(b, 22)
	for group := range 20 {
		w.add(500, "small", group)
	}
	w.run(firstProbation)
	for b.Loop() {
		w.roundAt = time.Time{}
		w.Decide(w.tick())
	}
}
