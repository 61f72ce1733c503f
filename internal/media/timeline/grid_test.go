package timeline

import (
	"encoding/csv"
	"math"
	"math/big"
	"os"
	"strconv"
	"testing"
	"time"

	"pgregory.net/rapid"
)

var commonRates = []string{
	"24000/1001", "24", "25", "30000/1001", "30", "48", "50", "60000/1001", "60", "100", "120000/1001", "120",
	"25/2", "15000/1001", "375/8", "11025/256",
}

func ratio(t rapid.TB, s string) Ratio {
	r, err := ParseRatio(s)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func gridOf(t rapid.TB, segment, rate, phase string) Grid {
	g, err := NewGrid(ratio(t, segment), ratio(t, rate), ratio(t, phase), 0)
	if err != nil {
		t.Fatal(err)
	}
	return g
}

func rat(r Ratio) *big.Rat       { return big.NewRat(r.Num, r.Den) }
func whole(n int64) *big.Rat     { return big.NewRat(n, 1) }
func add(a, b *big.Rat) *big.Rat { return new(big.Rat).Add(a, b) }
func sub(a, b *big.Rat) *big.Rat { return new(big.Rat).Sub(a, b) }
func mul(a, b *big.Rat) *big.Rat { return new(big.Rat).Mul(a, b) }
func quo(a, b *big.Rat) *big.Rat { return new(big.Rat).Quo(a, b) }
func floor(r *big.Rat) int64     { return new(big.Int).Div(r.Num(), r.Denom()).Int64() }
func ceil(r *big.Rat) int64      { return -floor(new(big.Rat).Neg(r)) }

// The customer's rule, word for word.
func exactTime(g Grid, k int64) *big.Rat { return add(rat(g.Phase), quo(whole(k), rat(g.Rate))) }
func exactFirst(g Grid, n Slot) int64 {
	return ceil(mul(sub(mul(whole(n), rat(g.Segment)), rat(g.Phase)), rat(g.Rate)))
}

func TestCustomersBoundaries(t *testing.T) {
	file, err := os.Open("testdata/boundaries.csv")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	if err != nil || len(rows) < 500 {
		t.Fatal(len(rows), err)
	}
	for _, row := range rows[1:] {
		g := gridOf(t, row[2], row[0], row[1])
		n, err := strconv.ParseInt(row[3], 10, 64)
		if first, frames := g.FirstFrame(n), g.Frames(n); err != nil || strconv.FormatInt(first, 10) != row[4] || strconv.FormatInt(frames, 10) != row[5] {
			t.Errorf("%v: got frame %d and %d frames, %v", row, first, frames, err)
		}
	}
}

func drawGrid(t *rapid.T) Grid {
	rate := ratio(t, rapid.SampledFrom(commonRates).Draw(t, "rate"))
	segment := rapid.OneOf(
		rapid.SampledFrom([]Ratio{{2, 1}, {48, 25}, {1001, 500}, {6, 1}, {1, 3}, {30, 1}}),
		rapid.Map(rapid.Int64Range(200, 30_000), func(ms int64) Ratio { return NewRatio(ms, 1000) }),
	).Draw(t, "segment")
	den := rapid.SampledFrom([]int64{1, 7, 1000, 1001, 48_000, 90_000}).Draw(t, "phase's unit")
	phase := NewRatio(rapid.Int64Range(0, (den*rate.Den-1)/rate.Num).Draw(t, "phase"), den)
	g, err := NewGrid(segment, rate, phase, 0)
	if err != nil {
		t.Fatal(err)
	}
	return g
}

// drawTime returns a time since 1970, up to the year 2250.
func drawTime(t *rapid.T) time.Duration {
	const year = 365 * 24 * time.Hour
	era := rapid.SampledFrom([]time.Duration{0, 57 * year, 131 * year, 279 * year}).Draw(t, "era")
	return era + time.Duration(rapid.Int64Range(0, int64(year)).Draw(t, "time"))
}

func TestGridAgreesWithBigRationals(t *testing.T) {
	second := whole(int64(time.Second))
	rapid.Check(t, func(t *rapid.T) {
		g := drawGrid(t)
		for range 20 {
			at := drawTime(t)
			seconds := quo(whole(int64(at)), second)
			n := floor(quo(seconds, rat(g.Segment)))
			k, next := exactFirst(g, n), exactFirst(g, n+1)
			name := floor(mul(exactTime(g, k), whole(g.Timescale)))
			named, isName := g.SlotNamed(name)
			_, nextIsName := g.SlotNamed(name + 1)
			before, _ := g.FrameAt(name - 1)
			for what, pair := range map[string][2]int64{
				"Into":         {g.Segment.Into(at), n},
				"Times":        {int64(g.Segment.Times(n)), floor(mul(mul(whole(n), rat(g.Segment)), second))},
				"FirstFrame":   {g.FirstFrame(n), k},
				"Frames":       {g.Frames(n), next - k},
				"first SlotOf": {g.SlotOf(k), n},
				"last SlotOf":  {g.SlotOf(next - 1), n},
				"Name":         {g.Name(n), name},
				"SlotNamed":    {named, n},
				"FrameAt":      {before, k - 1},
				"FrameTime":    {int64(g.FrameTime(k)), floor(mul(exactTime(g, k), second))},
				"NearestFrame": {g.NearestFrame(at), floor(add(mul(sub(seconds, rat(g.Phase)), rat(g.Rate)), big.NewRat(1, 2)))},
			} {
				if pair[0] != pair[1] {
					t.Fatalf("%s: got %d, want %d", what, pair[0], pair[1])
				}
			}
			if !isName || nextIsName || name >= 1<<53 {
				t.Fatalf("name %d: known %v, its successor known %v", name, isName, nextIsName)
			}
		}
	})
}

func TestThirtyDaysOfNTSCDoNotDrift(t *testing.T) {
	const slots, first = 30 * 24 * 1800, 899_000_000
	g := gridOf(t, "2", "30000/1001", "0")
	k, short := exactFirst(g, first), 0
	for n := Slot(first); n < first+slots; n++ {
		// Frame k lies at k×1001 ticks and slot n ends at (n+1)×60000: count frames up to there.
		from := k
		for k*1001 < (n+1)*60_000 {
			k++
		}
		if g.FirstFrame(n) != from || g.Frames(n) != k-from || g.Name(n) != from*1001 {
			t.Fatalf("slot %d: got %d frames from %d named %d, want %d from %d", n, g.Frames(n), g.FirstFrame(n), g.Name(n), k-from, from)
		}
		short += int(60 - (k - from))
	}
	if want := slots * 60 / 1001; k != exactFirst(g, first+slots) || short < want || short > want+1 {
		t.Errorf("ended at frame %d with %d slots of 59 frames, want about %d", k, short, want)
	}
}

func TestAHalfRateGridKeepsTheEvenFrames(t *testing.T) {
	full, half := gridOf(t, "2", "60000/1001", "0"), gridOf(t, "2", "30000/1001", "0")
	for n := Slot(2_100_000_000); n < 2_100_001_001; n++ {
		if k := full.FirstFrame(n); half.FirstFrame(n) != (k+1)/2 {
			t.Fatalf("slot %d starts at full-rate frame %d and half-rate frame %d", n, k, half.FirstFrame(n))
		}
	}
}

func TestFloorDivIsExactOrSaturates(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := rapid.Int64().Draw(t, "a"), rapid.Int64Min(0).Draw(t, "b")
		c, d := rapid.Int64().Draw(t, "c"), rapid.Int64Min(1).Draw(t, "d")
		exact := new(big.Int).Mul(big.NewInt(a), big.NewInt(b))
		exact.Div(exact.Add(exact, big.NewInt(c)), big.NewInt(d))
		want := exact.Int64()
		if !exact.IsInt64() {
			want = map[int]int64{-1: math.MinInt64, 1: math.MaxInt64}[exact.Sign()]
		}
		if got := floorDiv(a, b, c, d); got != want {
			t.Fatalf("got %d, want %d", got, want)
		}
	})
}

func TestEveryFrameSurvivesItsTimestamp(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const turn = time.Duration(PTSWrap) * time.Second / PTSRate
		g, at := drawGrid(t), drawTime(t)
		if rapid.Bool().Draw(t, "near a wrap") {
			at = at.Truncate(turn)
		}
		wrong := time.Duration(rapid.Int64Range(-13*3600, 13*3600).Draw(t, "host's error")) * time.Second
		for k := g.NearestFrame(at) - 5; k < g.NearestFrame(at)+5; k++ {
			pts := PTSOf(g.FrameTime(k))
			if got := g.NearestFrame(pts.Unwrap(at + wrong)); got != k || pts < 0 || pts >= PTSWrap {
				t.Fatalf("frame %d has timestamp %d, which is frame %d", k, pts, got)
			}
		}
	})
}

func TestImpossibleGridsAreRefused(t *testing.T) {
	for name, c := range map[string]struct {
		segment, rate, phase string
		timescale            int64
	}{
		"no segment":             {"0", "25", "0", 0},
		"no rate":                {"2", "0", "0", 0},
		"phase of a frame":       {"2", "25", "1/25", 0},
		"frame of part ticks":    {"2", "60000/1001", "0", 90_000},
		"timescale too fine":     {"2", "25", "0", 10_000_000},
		"frame longer than slot": {"1/5", "2", "0", 0},
		"no common unit":         {"2000003/1000003", "30000/1001", "1/999983", 0},
	} {
		if _, err := NewGrid(ratio(t, c.segment), ratio(t, c.rate), ratio(t, c.phase), c.timescale); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
	for _, text := range []string{"", "fast", "-25", "1/0", "4294967296"} {
		if r, err := ParseRatio(text); err == nil {
			t.Errorf("%q was read as %s", text, r)
		}
	}
}
