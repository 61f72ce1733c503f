package evidence

import (
	"testing"

	"lockstep/internal/outcome"
)

func placed(fingerprint, series uint64, from int64) e {
	return measured(fingerprint, e{Anchor: outcome.AnchorID{Series: series, From: from}})
}

func TestTheLatestAnchorWins(t *testing.T) {
	first, corrected, afterJump := placed(1, 7, 100), placed(2, 7, 120), placed(3, 8, 119)
	for name, c := range map[string]struct {
		set  Set
		want Ranking
	}{
		"against two that agree":       {Set{first, first, afterJump}, Ranking{{1, Superseded}, {1, Superseded}}},
		"three anchors":                {Set{first, corrected, afterJump}, Ranking{{2, Superseded}, {1, Superseded}}},
		"two anchors that place alike": {Set{first, placed(1, 8, 119)}, Ranking{}},
		"beside an outside encoder":    {Set{scored(90), first}, Ranking{}},
	} {
		got := Rank(c.set, 0)
		if got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestTwoSupersededCopiesAwaitTheThird(t *testing.T) {
	old := placed(1, 7, 100)
	for series, want := range map[uint64]Wait{6: NoWait, 7: NoWait, 8: LongWait} {
		c := Case{Set: Set{old, old}, Anchor: outcome.AnchorID{Series: series, From: 100}}
		if c.Awaits(2) != want || c.Suspect(0) != (want == LongWait) {
			t.Errorf("by series %d the wait is %d, want %d; suspect: %v", series, c.Awaits(2), want, c.Suspect(0))
		}
	}
}
