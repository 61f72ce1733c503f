package span

import (
	"slices"
	"testing"
)

func TestSetsAgreeWithBitMasks(t *testing.T) {
	const width = 6
	of := func(mask int) (s Set[int64]) {
		for n := range int64(width + 1) {
			if (mask>>n&1 == 1) != (len(s)%2 == 1) {
				s = append(s, n)
			}
		}
		return s
	}
	for a := range 1 << width {
		for b := range 1 << width {
			x, y := of(a), of(b)
			overlaps := false
			for from, to := range y.Ranges() {
				overlaps = overlaps || x.Overlaps(from, to)
			}
			same := slices.Equal(x.Union(y), of(a|b)) && slices.Equal(x.Intersect(y), of(a&b)) && slices.Equal(x.Minus(y), of(a&^b))
			if !same || overlaps != (a&b != 0) || x.Within(y) != (a&^b == 0) || !x.IsValid() {
				t.Fatalf("%v and %v", x, y)
			}
		}
	}
}
