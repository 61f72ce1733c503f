package transcoder

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
)

// holesIn counts those that are found in 60 turns of a pattern of steps, in milliseconds, after 20 of another.
func holesIn(stated time.Duration, tracks int64, before, pattern []time.Duration) (holes int) {
	p, at := pace{stated: stated * time.Millisecond}, time.Duration(0)
	for i, step := range slices.Concat(slices.Repeat(before, 20), slices.Repeat(pattern, 60)) {
		if at += step * time.Millisecond; !p.follows(timeline.PTSOf(at), timeline.NewRatio(tracks, 1)) && i > 0 {
			holes++
		}
	}
	return holes
}

func TestHolesDoNotExcuseHolesAndWholeFeedsHaveNone(t *testing.T) {
	type steps = []time.Duration
	for name, c := range map[string]struct {
		stated          time.Duration
		tracks          int64
		before, pattern steps
		want            int
	}{
		"every third picture is lost":     {40, 25, steps{40}, steps{40, 80}, 60},
		"the same, with no stated rate":   {0, 25, steps{40}, steps{40, 80}, 60},
		"the same, at twice the rate":     {20, 25, steps{20}, steps{20, 40}, 60},
		"every B-frame is lost":           {40, 25, steps{40}, steps{120}, 60},
		"every second, from the start":    {40, 25, nil, steps{80}, 59},
		"a picture is lost from pulldown": {33, 30, steps{33, 50}, slices.Concat(steps{83}, slices.Repeat(steps{33, 50}, 10)), 60},
		"pulldown":                        {33, 60, steps{33}, steps{33, 50}, 0},
		"film in 60 frames":               {17, 60, nil, steps{50, 33}, 0},
		"the same, from its long step":    {17, 60, nil, steps{33, 50}, 0},
		"fields and frames":               {40, 50, nil, steps{40, 40, 40, 20, 20}, 0},
		"jitter":                          {0, 25, nil, steps{40, 40, 40, 25, 55}, 0},
		"slower than its tracks":          {67, 30, nil, steps{67}, 0},
		"the same, and it states no rate": {0, 30, nil, steps{67}, 0},
		"slower than it states":           {33, 15, nil, steps{67}, 0},
	} {
		if got := holesIn(c.stated, c.tracks, c.before, c.pattern); got != c.want {
			t.Errorf("%s: %d holes, want %d", name, got, c.want)
		}
	}
}

func TestTwoPicturesLostAfterTheFirstAreNotTakenForFilm(t *testing.T) {
	p, rate := pace{stated: time.Second / 60}, timeline.NewRatio(60, 1)
	p.follows(0, rate)
	if p.follows(3*1500, rate) && p.follows(4*1500, rate) {
		t.Error("no hole is found")
	}
}

func TestAFeedMayStateAnotherRate(t *testing.T) {
	p, at := pace{}, time.Duration(0)
	for i, frame := range slices.Concat(slices.Repeat([]time.Duration{20}, 30), slices.Repeat([]time.Duration{40}, 30), slices.Repeat([]time.Duration{20}, 30)) {
		if !p.follows(timeline.PTSOf(at), timeline.NewRatio(50, 1)) && i > 0 {
			t.Errorf("a hole before picture %d", i)
		}
		p.state(frame * time.Millisecond)
		at += frame * time.Millisecond
	}
}

func TestDecodeTimesMayTrailAStatedRate(t *testing.T) {
	for trail := range 4 {
		for _, rates := range [][2]time.Duration{{20, 40}, {40, 20}} {
			p, at := pace{stated: rates[0] * time.Millisecond}, time.Duration(0)
			for i := range 60 {
				if !p.follows(timeline.PTSOf(at), timeline.NewRatio(25, 1)) && i > 0 {
					t.Errorf("from %d to %d ms, %d behind: a hole before picture %d", rates[0], rates[1], trail, i)
				}
				p.state(rates[min(i/30, 1)] * time.Millisecond)
				at += rates[min(i/(30+trail), 1)] * time.Millisecond
			}
		}
	}
}

func TestAUnitMayHoldSeveralPictures(t *testing.T) {
	for _, sizes := range [][]int{{2}, {3}, {2, 2, 1}, append(slices.Repeat([]int{1}, 20), 3)} {
		for _, frame := range []time.Duration{20 * time.Millisecond, 40 * time.Millisecond} {
			p, at, lost := pace{stated: frame}, time.Duration(0), false
			for i := range 100 {
				if p.follows(timeline.PTSOf(at), timeline.NewRatio(25, 1)) == lost && i > 0 {
					t.Errorf("with %v pictures of %v, unit %d is misjudged: lost is %v", sizes, frame, i, lost)
				}
				p.fields, lost = 2*sizes[i%len(sizes)], i > 50 && i%20 == 0
				if at += time.Duration(p.fields/2) * frame; lost {
					at += frame
				}
			}
		}
	}
}
