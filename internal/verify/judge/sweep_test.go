package judge

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestSweepFindsWhatIsOutAtEachMoment(t *testing.T) {
	for seed := range uint64(50) {
		r := rand.New(rand.NewPCG(seed, 0))
		places := []string{"a", "b"}
		outages := make([]Outage, 40)
		for i := range outages {
			from := time.Unix(0, r.Int64N(100))
			outages[i] = Outage{
				Window: Window{From: from, To: from.Add(time.Duration(r.IntN(20)))},
				Part:   []Part{Store, Link}[r.IntN(2)], Place: places[r.IntN(2)], Peer: places[r.IntN(2)], Resent: r.IntN(2) == 0,
			}
		}
		s := sweepOf(outages)
		for at := Time(0); at < 130; at += 1 + r.Int64N(3) {
			found := s.at(at)
			for _, kind := range outages {
				alike := func(o Outage) bool {
					return o.Part == kind.Part && o.Place == kind.Place && o.Peer == kind.Peer && o.Resent == kind.Resent
				}
				want := slices.ContainsFunc(outages, func(o Outage) bool { return alike(o) && spans{spanOf(o.Window)}.touches(at, at) })
				if got := slices.ContainsFunc(found, alike); got != want {
					t.Fatalf("seed %d, at %d: %+v in force is %v, want %v", seed, at, kind, got, want)
				}
			}
		}
	}
}
