package transcoder_test

import (
	"slices"
	"testing"

	"lockstep/internal/media/mpegts"
	"lockstep/test/openbug"
)

func TestAShorterReorderDelayIsNoHoleIfPicturesShareUnits(t *testing.T) {
	const group = keyEvery + 1
	pyramid, none := structure{frameTicks, 2, []int{4, 2, 1, 3}}, structure{frameTicks, 0, []int{1}}
	inPairs := func(s structure, nth int) []mpegts.Unit {
		pictures := s.group((2 + nth*group) * frameTicks)
		units := pictures[:1:1]
		for pair := range slices.Chunk(pictures[1:], 2) {
			pair[0].Data = append(pair[0].Data, pair[1].Data...)
			units = append(units, pair[0])
		}
		return units
	}
	lossesWith := func(last structure) int {
		return runsEndedBy(t, 25, slices.Concat(inPairs(pyramid, 0), inPairs(pyramid, 1), inPairs(last, 2)))
	}
	if steady, changed := lossesWith(pyramid), lossesWith(none); steady != 0 || changed > 1 {
		t.Errorf("the whole feed has %d losses, and %d with a change of delay", steady, changed)
	} else if changed == 1 {
		openbug.Expect(t, "shared-units-make-a-false-hole", "taken for a loss").Error("the change is taken for a loss")
	}
}

// From the sixth group on, every second picture is shown for three fields. With one picture in four stamped, 16 stamps last for under four groups.
func TestATurnToFilmIsNoHoleHoweverFewPicturesAreStamped(t *testing.T) {
	const states30Hz, ticks, repeatFirstField, flagsFromEnd = 0x15, 3000, 2, 8
	for _, every := range []int{1, 2, 4} {
		var feed []mpegts.Unit
		for n, at := 0, 0; n < 12*keyEvery; n++ {
			u := timed(at, at, mpeg2Picture(n%keyEvery, n%keyEvery == 0, wholeFrame))
			u.Timed, at = n%every == 0, at+ticks
			if n%keyEvery == 0 {
				u.Data[7] = states30Hz
			}
			if n >= 5*keyEvery && n%2 == 0 {
				u.Data[len(u.Data)-flagsFromEnd] |= repeatFirstField
				at += ticks / 2
			}
			feed = append(feed, u)
		}
		if losses := runsEndedBy(t, 30, feed); losses > 4 || losses > 0 && every < 4 {
			t.Errorf("with one picture in %d stamped, the whole feed has %d losses", every, losses)
		} else if losses > 0 {
			openbug.Expect(t, "sparse-timestamps-make-false-holes", "the whole feed has").Errorf("the whole feed has %d losses", losses)
		}
	}
}
