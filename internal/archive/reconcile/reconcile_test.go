package reconcile

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/control/catalog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

const day = 24 * time.Hour

// testGrid has slots of 2.002 s, a third of a millisecond off, and starts and ends in mid-span.
var testGrid = Grid{Span: 30, Channel: &config.Channel{
	Name: "news", Epoch: time.Unix(0, 333_333), Segment: timeline.NewRatio(2002, 1000), First: 900_000_007, End: 930_000_011,
}}

func termsOf(t testing.TB, mark timeline.Slot, retentions ...time.Duration) catalog.Terms {
	var s catalog.State
	commands := []catalog.Command{}
	for i, retention := range retentions {
		region := string(rune('a' + i))
		commands = append(commands, catalog.Command{SetRegion: &catalog.SetRegion{Region: region, Retention: retention}},
			catalog.Command{Claim: &catalog.Claim{Region: region, Archive: uint64(i + 1)}})
	}
	now := catalog.StartOf(testGrid.Channel, mark)
	for _, c := range append(commands, catalog.Command{Advance: &catalog.Advance{Mark: now, Latest: now}}) {
		if err := s.Apply(c, now.UTC()); err != nil {
			t.Fatal(err)
		}
	}
	return s.Terms(testGrid.Channel.Name)
}

func TestSpansSurviveRoundingToMilliseconds(t *testing.T) {
	ch := testGrid.Channel
	for _, slot := range []timeline.Slot{ch.First, ch.First + 23, 915_000_000, ch.End - 1} {
		one := testGrid.Over(slot, slot+1)
		times := testGrid.Times(one)
		if back := testGrid.Touching(times); !slices.Equal(back, one) {
			t.Errorf("%v comes back as %v", one, back)
		}
		if wider := testGrid.Touching(catalog.Range(times[0]-1, times[1]+1)); !slices.Equal(wider, testGrid.Over(one[0]-1, one[1]+1)) {
			t.Errorf("a millisecond more on each side of %v is %v", one, wider)
		}
	}
}

// BenchmarkCompare is one look at a channel that has run for over a year, and is kept for a month in four regions.
func BenchmarkCompare(b *testing.B) {
	const now = 920_000_010
	month := testGrid.Over(now-1_300_000, now)
	s := Situation{
		Grid: testGrid, Terms: termsOf(b, now, 30*day, 30*day, 30*day, 30*day), Region: "a", Archive: 1, Decided: now, Stored: Range(now-300, config.Forever),
		Listing: Listing{Listed: testGrid.Below(now), Present: month, Whole: month, Checked: month},
	}
	for b.Loop() {
		Compare(s)
	}
}

func TestASpanStaysUntilTheRegionThatKeepsItLongerHasIt(t *testing.T) {
	const slot, dayLater = 910_000_020, 910_045_020
	span := testGrid.Over(slot, slot+1)
	s := Situation{
		Grid: testGrid, Terms: termsOf(t, dayLater, 30*day, day, day), Region: "b", Archive: 2, Decided: dayLater,
		Listing: Listing{Listed: testGrid.Below(dayLater), Present: span, Whole: span, Checked: span},
	}
	if plan := Compare(s); len(plan.Delete) > 0 || !slices.Equal(plan.HandOn, span) || CompareLate(s, slot, true, true) != 0 {
		t.Errorf("it deletes %v, and hands on %v", plan.Delete, plan.HandOn)
	}
	s.HandedOn = span
	if plan := Compare(s); !slices.Equal(plan.Delete, span) {
		t.Errorf("once the other has it, it deletes %v", plan.Delete)
	}
}
