package transcoder_test

import (
	"slices"
	"testing"

	"lockstep/internal/media/mpegts"
)

func TestAShorterReorderDelayIsNoHoleIfPicturesShareUnits(t *testing.T) {
	const group = keyEvery + 1
	pyramid, none := structure{frameTicks, 2, []int{4, 2, 1, 3}}, structure{frameTicks, 0, []int{1}}
	// A lost picture of 0 is none.
	inUnits := func(s structure, nth, size, lost int) []mpegts.Unit {
		pictures := s.group((2 + nth*group) * frameTicks)
		if lost > 0 {
			pictures = slices.Delete(pictures, lost, lost+1)
		}
		units := pictures[:1:1]
		for shared := range slices.Chunk(pictures[1:], size) {
			for _, p := range shared[1:] {
				shared[0].Data = append(shared[0].Data, p.Data...)
			}
			units = append(units, shared[0])
		}
		return units
	}
	for _, last := range []structure{pyramid, none} {
		for _, size := range []int{2, 3, 4} {
			for _, lost := range []int{0, group - 4, group - 3, group - 2, group - 1} {
				losses := runsEndedBy(t, 25, slices.Concat(inUnits(pyramid, 0, size, 0), inUnits(pyramid, 1, size, lost), inUnits(last, 2, size, 0)))
				if (losses == 0) != (lost == 0) {
					t.Errorf("with %d pictures in a unit, picture %d lost and then a delay of %d, the feed has %d losses", size, lost, last.delay, losses)
				}
			}
		}
	}
}

// From the sixth group on, every second picture is shown for three fields. Where pictures are reordered, that lengthens a later step of the decode times.
func TestATurnToFilmIsNoHoleHoweverFewPicturesAreStamped(t *testing.T) {
	const states30Hz, ticks, repeatFirstField, flagsFromEnd, turn = 0x15, 3000, 2, 8, 5 * keyEvery
	for _, every := range []int{1, 2, 4, 5, 10} {
		for waits := range 2 {
			var feed []mpegts.Unit
			repeats := func(n int) bool { return n >= turn && n%2 == 0 }
			for n, at := 0, 0; n < 12*keyEvery; n++ {
				u := timed(at, at, mpeg2Picture(n%keyEvery, n%keyEvery == 0, wholeFrame))
				u.Timed, at = n%every == 0, at+ticks
				if n%keyEvery == 0 {
					u.Data[7] = states30Hz
				}
				if repeats(n) {
					u.Data[len(u.Data)-flagsFromEnd] |= repeatFirstField
				}
				if repeats(n - waits) {
					at += ticks / 2
				}
				feed = append(feed, u)
			}
			if losses := runsEndedBy(t, 30, feed); losses > 0 {
				t.Errorf("with one picture in %d stamped, the whole feed has %d losses", every, losses)
			}
			for lost := turn - 2; every == 4 && lost < turn+2*keyEvery; lost++ {
				if runsEndedBy(t, 30, slices.Concat(feed[:lost], feed[lost+1:])) == 0 {
					t.Errorf("with one picture in %d stamped and %d waiting, the loss of picture %d passes", every, waits, lost)
				}
			}
		}
	}
}
