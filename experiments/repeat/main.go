// Command repeat compares ways of living with slow stores while a site is away, and prints a table for each drill. See README.md.
package main

import (
	"flag"
	"fmt"
	"log"
	"regexp"
	"runtime"
	"sync"
	"time"

	"lockstep/experiments/repeat/drill"
)

const ms = time.Millisecond

type named[T any] struct {
	name string
	is   T
}

func designs(margin time.Duration) []named[drill.Design] {
	less := drill.Design{Sheds: true, Turns: true, Skips: true}
	move := func(took time.Duration) drill.Design {
		d := less
		d.Moves, d.MoveTime = true, took
		return d
	}
	repeat := func(d drill.Design) drill.Design {
		d.Repeats, d.Margin = true, margin
		return d
	}
	costly, storeOnly, eager := move(4*time.Second), move(4*time.Second), repeat(less)
	costly.MovesCost, storeOnly.EncoderStays, eager.Eager = true, true, true
	return []named[drill.Design]{
		{"today", drill.Design{Impatient: true, Moves: true, MoveTime: 20 * time.Second, MovesCost: true}},
		{"today, never moved", drill.Design{Impatient: true}},
		{"no extra work", drill.Design{}},
		{"only shed", drill.Design{Sheds: true}},
		{"only turn", drill.Design{Turns: true}},
		{"only skip", drill.Design{Skips: true}},
		{"less work", less},
		{"move in 6 s", move(6 * time.Second)},
		{"move in 4 s", move(4 * time.Second)},
		{"move in 2 s", move(2 * time.Second)},
		{"move in 0 s", move(0)},
		{"move in 4 s, at its cost", costly},
		{"move in 4 s, encoder stays", storeOnly},
		{"repeat", repeat(less)},
		{"repeat every slot", eager},
		{"repeat, move in 20 s", repeat(move(20 * time.Second))},
		{"repeat, move in 4 s", repeat(move(4 * time.Second))},
	}
}

func drills(base drill.Drill) []named[drill.Drill] {
	slow := func(share, leastLoss, mostLoss float64, shortest, longest time.Duration) drill.Drill {
		d := base
		d.Slow, d.LeastLoss, d.MostLoss, d.ShortestStall, d.LongestStall = share, leastLoss, mostLoss, shortest, longest
		return d
	}
	one := slow(0, 0.85, 0.85, 70*ms, 100*ms)
	one.OneStarved, one.Stores, one.Length = true, 2, 50*time.Second
	all := slow(1, 0.4, 0.4, 50*ms, 500*ms)
	all.Stores = min(all.Stores, 8)
	none := base
	none.Stores = all.Stores
	return []named[drill.Drill]{
		{"none slow", none},
		{"short stalls", slow(0.1, 0.3, 0.8, 2*ms, 40*ms)},
		{"long stalls", slow(0.1, 0.3, 0.8, 50*ms, 500*ms)},
		{"one starved", one},
		{"all slow", all},
	}
}

func main() {
	var base drill.Drill
	flag.IntVar(&base.Stores, "stores", 40, "stores at each site; an even number")
	flag.IntVar(&base.Channels, "channels", 40, "channels of each store")
	flag.Float64Var(&base.Load, "load", 0.25, "the share of a well host's time that its channels take")
	flag.DurationVar(&base.Length, "length", 2*time.Minute, "of each run")
	lost := flag.String("lost", "ashford", "the site that is away: ashford, brennan-point or coralline")
	margin := flag.Duration("margin", 60*ms, "how late a slot is when it goes to the standbys")
	first, seeds := flag.Uint64("seed", 1, "the first seed"), flag.Int("seeds", 4, "runs of each design in each drill")
	wantedDrills, wantedDesigns := flag.String("drills", "", "a regular expression"), flag.String("designs", "", "a regular expression")
	flag.Parse()

	var known bool
	base.Sites, known = map[string]drill.Sites{"ashford": drill.WithoutAshford, "brennan-point": drill.WithoutBrennanPoint, "coralline": drill.WithoutCoralline}[*lost]
	if !known || base.Stores < 2 || base.Stores%2 != 0 || base.Channels < 1 || base.Load <= 0 || *seeds < 1 {
		log.Fatal("a flag is out of range; see -help")
	}
	for _, d := range matching(drills(base), *wantedDrills) {
		fmt.Printf("\n| %s | Median | p99 | p99.9 (range of runs) | Worst | Late | Work | Bytes | Hedged | Ballots | Moves |\n", d.name)
		fmt.Println("|---|---|---|---|---|---|---|---|---|---|---|")
		for _, design := range matching(designs(*margin), *wantedDesigns) {
			printRow(design.name, play(design.is, d.is, *first, *seeds), d.is)
		}
	}
}

func matching[T any](all []named[T], pattern string) (some []named[T]) {
	wanted, err := regexp.Compile(pattern)
	if err != nil {
		log.Fatal(err)
	}
	for _, one := range all {
		if wanted.MatchString(one.name) {
			some = append(some, one)
		}
	}
	return some
}

func play(design drill.Design, d drill.Drill, first uint64, seeds int) []drill.Result {
	runs, cores := make([]drill.Result, seeds), make(chan struct{}, runtime.GOMAXPROCS(0))
	var all sync.WaitGroup
	for i := range runs {
		all.Go(func() {
			cores <- struct{}{}
			runs[i] = drill.Run(design, d, first+uint64(i))
			<-cores
		})
	}
	all.Wait()
	return runs
}

// printRow pools the runs. README.md explains the columns.
func printRow(name string, runs []drill.Result, d drill.Drill) {
	var all drill.Result
	best, worst := time.Hour, time.Duration(0)
	for _, r := range runs {
		all.Add(r)
		best, worst = min(best, r.Lag(0.999)), max(worst, r.Lag(0.999))
	}
	slots := float64(len(all.Lags))
	percent := func(n int) float64 { return 100 * float64(n) / slots }
	fmt.Printf("| %s | %d | %d | %d (%d to %d) | %d | %.3f%% | %.2f | %.2f | %.1f%% | %.1f%% | %.2f |\n", name,
		all.Lag(0.5)/ms, all.Lag(0.99)/ms, all.Lag(0.999)/ms, best/ms, worst/ms, all.Lag(1)/ms, percent(all.Late()),
		all.Work/2/slots, float64(all.Crossings)/slots, percent(all.Hedged), percent(all.Ballots),
		float64(all.Moved)/float64(len(runs)*d.Stores*d.Channels)/d.Length.Minutes())
}
