package incident

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func run(from, to int64) Run {
	return Run{From: time.Unix(from, 0), To: time.Unix(to, 0), Slots: (to - from) / 2}
}

func covers(outer, inner Run) bool {
	return !inner.From.Before(outer.From) && !inner.To.After(outer.To)
}

func TestRunsStayBoundedAndLoseNoSlot(t *testing.T) {
	for seed := range uint64(50) {
		dice := rand.New(rand.NewPCG(seed, 1))
		var runs Runs
		var added []Run
		for _, n := range dice.Perm(5000)[:1+dice.IntN(400)] {
			added = append(added, run(2*int64(n), 2*int64(n)+2))
			runs.Add(added[len(added)-1])
		}
		var slots int64
		for i, r := range runs {
			if slots += r.Slots; i > 0 && r.From.Sub(runs[i-1].To) <= near {
				t.Fatalf("seed %d: %v is near %v", seed, r, runs[i-1])
			}
		}
		isLost := func(a Run) bool { return !slices.ContainsFunc(runs, func(r Run) bool { return covers(r, a) }) }
		if len(runs) > maxRuns || slots != int64(len(added)) || slices.ContainsFunc(added, isLost) {
			t.Fatalf("seed %d: %d slots became %v", seed, len(added), runs)
		}
	}
}

func TestWhatBeganTogetherIsOneIncident(t *testing.T) {
	all := []Incident{Of(Gap, "dark", true, run(0, 9000)), Of(Gap, "news", true, run(2, 4)), Of(Gap, "news", true, run(500, 502)), Of(Late, "news", true, run(502, 504))}
	for i := range int64(400) {
		all = append(all, Of(Gap, fmt.Sprint("ch", i), i < 100, run(1000+i%5, 1010)))
	}
	restarted := Account("q", "west", []Incident{Of(Gap, "dark", true, run(8000, 9002))})
	var got []string
	for _, g := range Group(append(Account("p", "east", all), restarted...)) {
		got = append(got, fmt.Sprint(g.Kind, " ", g.Names[0], " ", g.From.Unix(), g.To.Unix(), g.Count, g.Firsts["p"], g.Regions))
	}
	want := []string{"gap dark 0 9002 2 2 [east west]", "gap news 500 502 1 1 [east]", "late news 502 504 1 1 [east]", "gap ch0 1000 1010 400 100 [east]"}
	if !slices.Equal(got, want) {
		t.Errorf("got  %q\nwant %q", got, want)
	}
}

func TestTooManyIncidentsAreJoinedAndNotDropped(t *testing.T) {
	var all []Incident
	for i := range int64(3000) {
		all = append(all, Of(Gap, fmt.Sprint("ch", i), true, run(30*i, 30*i+2)))
	}
	groups, channels := Account("p", "east", all), 0
	for _, g := range groups {
		channels += g.Count
	}
	if len(groups) > MaxListed || len(groups) < MaxListed/2 || channels != len(all) {
		t.Errorf("%d incidents count %d channels", len(groups), channels)
	}
}
