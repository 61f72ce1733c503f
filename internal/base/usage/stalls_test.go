package usage

import (
	"math"
	"testing"
	"time"
)

func TestStallsAreMeasuredWhateverTheirLength(t *testing.T) {
	for _, c := range []struct {
		runs, stops int // in ms
		want        float64
	}{{100, 0, 0}, {1, 9, 0}, {50, 50, 0.4}, {275, 275, 0.48}, {900, 100, 0.09}, {1000, 3000, 0.75}} {
		runs, period := time.Duration(c.runs)*time.Millisecond, time.Duration(c.runs+c.stops)*time.Millisecond
		var s Stalls
		for due := sampleEvery; due < 10*time.Minute; {
			var wait time.Duration
			if due%period >= runs {
				wait = period - due%period
			}
			s.note(wait)
			due += (wait/sampleEvery + 1) * sampleEvery // as a ticker does
		}
		if got := s.Share(); math.Abs(got-c.want) > 0.02 || s.Share() != 0 {
			t.Errorf("%v gives %.2f", c, got)
		}
	}
}
