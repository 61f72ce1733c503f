package anchor

import (
	"slices"
	"testing"

	"lockstep/internal/media/timeline"
)

func TestPicturesThatRepeatAreNoProofOfOtherTimestamps(t *testing.T) {
	marks := func(from, to int, digest func(n int) int) (all Marks) {
		for n := from; n < to; n++ {
			all = append(all, Mark{uint32(digest(n)), timeline.PTS(n * 30_000)})
		}
		return all
	}
	loop, black := func(n int) int { return n % 5 }, func(int) int { return 99 }
	wentBlack := slices.Concat(marks(0, 20, loop), marks(20, 40, black))
	if got := marks(0, 40, loop).compare(wentBlack); got != notCompared {
		t.Errorf("a loop beside a site that has gone black has the verdict %d", got)
	}
	if got := marks(25, 40, func(n int) int { return loop(n + 3) }).compare(marks(0, 40, loop)); got != differs {
		t.Errorf("a restamped loop has the verdict %d", got)
	}
	programme, restamped := func(n int) int { return n }, func(n int) int { return n + 10 }
	if got := marks(0, 40, programme).compare(marks(0, 40, restamped)); got != differs {
		t.Errorf("a restamped programme has the verdict %d", got)
	}
}

// The site with the good feed has forgotten the loop's last turn, since the loop is long or its encoder has restarted.
func TestALoopOfAnyLengthIsNoProofBesideSitesThatHaveGoneBlack(t *testing.T) {
	for _, length := range []int{8, 40, keptMarks - 8, keptMarks + 20} {
		for _, ownFrom := range []int{0, 2 * keptMarks} {
			var own, theirs Marks
			for n := range 3 * keptMarks {
				picture := Mark{uint32(n % length), timeline.PTS(n * 30_000)}
				if n >= ownFrom {
					own = newest(append(own, picture), keptMarks)
				}
				if n < 2*keptMarks {
					theirs = newest(append(theirs, picture), keptMarks)
				} else if n%6 == 0 {
					theirs = newest(append(theirs, Mark{999, picture.Shown}), keptMarks)
				}
				if own.compare(theirs) == differs {
					t.Errorf("a loop of %d marks, had from mark %d on, is taken for restamped at mark %d", length, ownFrom, n)
					break
				}
			}
		}
	}
}
