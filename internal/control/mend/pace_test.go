package mend

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/draft"
)

// These are stores' stalled shares on separate machines, in percent, as `lockstep load` showed them every 10 s.
var (
	// Its host had 45 to 69% of its time stolen, and its channels' p99 was seven times the others'.
	robbed = []float64{10, 21, 17, 14, 16, 15, 11, 17, 10, 15, 25}
	// Their hosts had bursts of up to 68% stolen. The first had a third stolen throughout.
	bursty = [][]float64{
		{0, 0, 0, 1, 0, 1, 3, 1, 0, 0, 0},
		{2, 1, 10, 4, 4, 3, 0, 1, 5, 4, 1},
		{0, 0, 7, 1, 0, 1, 1, 1, 3, 0, 5},
		{0, 0, 0, 5, 3, 0, 0, 0, 0, 0, 0},
		{3, 1, 0, 0, 1, 0, 1, 3, 3, 4, 1},
		{0, 0, 0, 0, 0, 11, 2, 0, 0, 0, 1},
	}
	// It had a bad half minute, in which its channels' p99 was up to three times the others'.
	borderline = []float64{2, 4, 0, 2, 1, 7, 9, 3, 1, 7, 3}
)

// replay has hosts follow their shapes between two moments. Each report is drawn afresh, with the spread that robbed's averages imply.
func (r *rig) replay(random *rand.Rand, from, to int, shapes map[string][]float64) {
	const samples = 21 // in a report
	for second := from; second < to; second++ {
		for _, s := range r.plan.Stores() {
			if shape := shapes[s.Name]; shape != nil {
				before, after := shape[second/10%len(shape)], shape[(second/10+1)%len(shape)]
				mean := (before + (after-before)*float64(second%10)/10) / 100
				r.stall(min(1, math.Floor(random.ExpFloat64()*mean*samples+random.Float64())/samples), s.Name)
			}
		}
		r.run(time.Second)
	}
}

// The records have only averages, so the reports behind them are drawn many times, and the rule must be right in 19 of 20.
func TestOfTheRecordedHostsOnlyTheRobbedOneIsLeft(t *testing.T) {
	t.Parallel()
	const draws = 100
	shapes, wrong := map[string][]float64{"a0": robbed}, map[string]int{}
	for i, shape := range bursty {
		shapes[fmt.Sprint("a", i+1)] = shape
	}
	count := func(what string, happened bool) {
		if happened {
			wrong[what]++
		}
	}
	for seed := range uint64(draws) {
		random := rand.New(rand.NewPCG(seed, 2))
		r := newRig(t, len(shapes), slices.Repeat([]int{1}, len(shapes))...)
		r.replay(random, 0, 15, shapes)
		count("it may still be given channels after 15 s", r.Quick("a0") || !r.survey.Health("a0").Shunned)
		r.replay(random, 15, 30, shapes)
		ofStore, ofEncoder := r.users("a0")
		count("it has channels after 30 s", ofStore+ofEncoder > 0)
		r.replay(random, 30, 100, shapes)
		count("another host is left", slices.ContainsFunc(r.made, func(m draft.Reassignment) bool { return !strings.HasPrefix(m.Reason, "a0") }))
		if ofStore, ofEncoder = r.users("a0"); ofStore+ofEncoder > 0 || r.Quick("a0") || r.SlowNodes(r.survey.Room(r.now))["a0"] == 0 {
			t.Errorf("with seed %d, it has %d channels after 100 s, may get more, or is not named", seed, ofStore)
		}
	}
	t.Log(wrong)
	for what, times := range wrong {
		if times > draws/20 {
			t.Errorf("in %d of %d draws, %s", times, draws, what)
		}
	}
}

func TestABorderlineHostsChannelsMoveOnceAtMost(t *testing.T) {
	for seed := range *seeds {
		r := newRig(t, 2, 2, 2)
		r.replay(rand.New(rand.NewPCG(seed, 3)), 0, 600, map[string][]float64{"a0": borderline, "a1": bursty[0]})
		r.expectNeededAndApart([]string{"a0"})
	}
}

func TestNothingMovesAmongHostsThatStallAlike(t *testing.T) {
	t.Parallel()
	for _, shape := range [][]float64{{5}, {10}, robbed, {30}} {
		for _, hosts := range []int{2, 10, 40} {
			r, shapes := newRig(t, hosts, slices.Repeat([]int{1}, hosts)...), map[string][]float64{}
			for i := range hosts {
				shapes[fmt.Sprint("a", i)] = shape
			}
			r.replay(rand.New(rand.NewPCG(uint64(hosts), 4)), 0, 600, shapes)
			if len(r.made) > 0 {
				t.Errorf("%d hosts that follow %v made %d moves", hosts, shape, len(r.made))
			}
		}
	}
}
