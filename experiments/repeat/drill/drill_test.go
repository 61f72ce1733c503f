package drill

import (
	"reflect"
	"testing"
	"time"
)

var (
	waits   = Design{Sheds: true, Turns: true, Skips: true}
	repeats = Design{Sheds: true, Turns: true, Skips: true, Repeats: true, Margin: 60 * ms}
	moves   = Design{Sheds: true, Turns: true, Skips: true, Moves: true, MoveTime: 2 * time.Second}
)

func small(slow, loss float64) Drill {
	return Drill{
		Stores: 2, Channels: 16, Load: 0.1, Length: 50 * time.Second, Sites: WithoutAshford,
		Slow: slow, LeastLoss: loss, MostLoss: loss, ShortestStall: 50 * ms, LongestStall: 500 * ms,
	}
}

func TestWithNoSlowHostStandbysAreHardlyAsked(t *testing.T) {
	plain, standing := Run(waits, small(0, 0), 1), Run(repeats, small(0, 0), 1)
	if least := WithoutAshford.Inputs[0] + WithoutAshford.RoundTrip + toRegion; plain.Lag(0) < least || plain.Lag(0.5) > least+50*ms {
		t.Errorf("lags begin at %v and have a median of %v, where the delays alone take %v", plain.Lag(0), plain.Lag(0.5), least)
	}
	if standing.Hedged > len(standing.Lags)/100 || standing.Lag(0.5) > plain.Lag(0.5)+5*ms {
		t.Errorf("%d slots were hedged, and the median went from %v to %v", standing.Hedged, plain.Lag(0.5), standing.Lag(0.5))
	}
}

func TestStandbysHideTheStallsOfOneHost(t *testing.T) {
	d := small(0, 0.7)
	d.OneStarved = true
	plain, standing := Run(waits, d, 1), Run(repeats, d, 1)
	if plain.Lag(0.99) < 600*ms || standing.Lag(0.99) > 500*ms {
		t.Errorf("the p99 is %v without standbys and %v with them", plain.Lag(0.99), standing.Lag(0.99))
	}
}

func TestNothingMovesWhenAllAreSlow(t *testing.T) {
	if r := Run(moves, small(1, 0.4), 1); r.Moved > 0 {
		t.Errorf("there were %d moves", r.Moved)
	}
}

// Run itself checks that each slot has one outcome, is saved at two sites, and is listed.
func TestEveryDesignListsEverySlotAndASeedRepeats(t *testing.T) {
	both := repeats
	both.Moves, both.MoveTime = true, 4*time.Second
	d := small(0.5, 0.7)
	d.Stores, d.Channels, d.Load = 4, 8, 0.4
	for _, design := range []Design{{}, {Impatient: true}, waits, moves, repeats, both, {Repeats: true, Eager: true}} {
		if !reflect.DeepEqual(Run(design, d, 2), Run(design, d, 2)) {
			t.Errorf("two runs of %+v differ", design)
		}
	}
}

func TestAStallDelaysWorkByItsLength(t *testing.T) {
	h := host{stalls: []period{{10 * ms, 30 * ms}, {35 * ms, 50 * ms}}}
	for _, c := range [][3]time.Duration{{0, 5, 5}, {5, 7, 32}, {20, 1, 31}, {5, 12, 52}, {60, 5, 65}} {
		if got := h.finishes(c[0]*ms, c[1]*ms); got != c[2]*ms {
			t.Errorf("%d ms of work from %d ms ends at %v, not %d ms", c[1], c[0], got, c[2])
		}
	}
}
