package transcoder_test

import (
	"slices"
	"testing"

	"lockstep/internal/media/mpegts"
)

// structure is how an encoder codes a group of 21 pictures: so many ticks apart, and so many behind, in turns of that order.
type structure struct {
	ticks, delay int
	turn         []int
}

func (s structure) group(at int) []mpegts.Unit {
	units := []mpegts.Unit{timed(at, at-s.delay*s.ticks, mpeg2Picture(0, true, wholeFrame))}
	if s.ticks < frameTicks {
		units[0].Data[7] = states50Hz
	}
	for i := range keyEvery {
		n := i - i%len(s.turn) + s.turn[i%len(s.turn)]
		units = append(units, timed(at+n*s.ticks, at+(i+1-s.delay)*s.ticks, mpeg2Picture(n, false, wholeFrame)))
	}
	return units
}

func TestAShorterReorderDelayIsNoHoleAndHidesNone(t *testing.T) {
	pyramid, plain, none := structure{frameTicks, 2, []int{4, 2, 1, 3}}, structure{frameTicks, 1, []int{2, 1}}, structure{frameTicks, 0, []int{1}}
	for name, c := range map[string][2]structure{
		"a pyramid to plain B-frames": {pyramid, plain},
		"a pyramid to none":           {pyramid, none},
		"plain B-frames to none":      {plain, none},
		"an unused delay ends":        {{frameTicks, 2, []int{1}}, none},
		"25 to 50 Hz":                 {pyramid, {frameTicks / 2, 2, pyramid.turn}},
		"no change":                   {pyramid, pyramid},
	} {
		const group = keyEvery + 1
		whole := slices.Concat(c[0].group(2*frameTicks), c[0].group((2+group)*frameTicks), c[1].group((2+2*group)*frameTicks))
		if got := runsEndedBy(t, 25, whole); got != 0 {
			t.Errorf("%s: the whole feed has %d losses", name, got)
		}
		for from := 2*group - 6; from <= 2*group; from++ {
			for to := from + 1; to <= 2*group+1; to++ {
				if runsEndedBy(t, 25, slices.Concat(whole[:from], whole[to:])) == 0 {
					t.Errorf("%s: the loss of pictures %d to %d passes", name, from, to-1)
				}
			}
		}
	}
}
