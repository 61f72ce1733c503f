package garbage

import "testing"

func TestASmallHeapMayDoubleAndALargeOneGrowByHalf(t *testing.T) {
	for kept, want := range map[uint64]int{0: 100, 100: 100, 384: 100, 500: 70, 768: 50, 10_000: 50} {
		if got := growth(kept<<20, 384<<20); got != want {
			t.Errorf("a heap that keeps %d MiB may grow by %d%%", kept, got)
		}
	}
}
