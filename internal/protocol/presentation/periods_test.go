package presentation

import (
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Each byte gives a slot's blackouts. The input is also tried as coded edges.
func FuzzEdges(f *testing.F) {
	f.Add([]byte{0, 1, 1, 3, 7, 4, 6, 2, 0, 4, 0, 1})
	f.Fuzz(func(t *testing.T, slots []byte) {
		var coded outcome.BlackoutEdges
		var last Record
		want := map[string]timeline.Slot{"uk": 0, "ie": 0, "live": 0}
		for n, bits := range slots {
			r := Record{Version: outcome.Newest}
			for i, outputs := range [][]string{{"uk"}, {"ie", "uk"}, nil} {
				if bits>>i&1 != 0 {
					r.Blackouts = append(r.Blackouts, config.Blackout{Outputs: outputs})
				}
			}
			r.EdgesAt(0, outcome.BlackoutEdges(slots))
			coded = r.EdgesAt(int64(n), coded)
			for output := range want {
				if r.BlackedOut(output) != last.BlackedOut(output) {
					want[output] = int64(n)
				}
				if got := LastEdge(coded, output); got != want[output] {
					t.Fatalf("at slot %d, the last edge of %s is %d; want %d", n, output, got, want[output])
				}
			}
			last = r
		}
	})
}
