package span

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestSearchAgreesWithAScan(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		var m Map[int]
		end, longest := random.Int64N(10)-5, 1+random.Int64N(3)
		for range random.IntN(12) {
			from := end + random.Int64N(longest)
			end = from + 1 + random.Int64N(longest)
			m = append(m, Span[int]{From: from, To: end})
		}
		asked := []int64{math.MinInt64, math.MaxInt64}
		for n := int64(-8); n < end+3; n++ {
			asked = append(asked, n)
		}
		for _, n := range asked {
			want := 0
			for want < len(m) && m[want].To <= n {
				want++
			}
			if m.Search(n) != want {
				t.Fatalf("slot %d of %v is at %d; expected %d", n, m, m.Search(n), want)
			}
		}
	}
}
