package sim

import (
	"slices"
	"time"
)

// maxSlew is how much too fast or slow chrony may run a host's clocks, in parts per million.
const maxSlew = 83333

// oscillator drives a host's monotonic clock. Its rate changes while the host slews.
type oscillator []stretch

// stretch is a time of one rate.
type stretch struct {
	from, reading time.Duration // true time, and the clock then
	ppm           time.Duration // how much too fast it runs
}

// at returns the reading at a true time.
func (o oscillator) at(t time.Duration) time.Duration {
	s := o[0]
	for _, s = range slices.Backward(o) {
		if s.from <= t {
			break
		}
	}
	age := t - s.from
	return s.reading + age + age/1e6*s.ppm + age%1e6*s.ppm/1e6
}

func (o *oscillator) speedUp(now, ppm time.Duration) {
	*o = append(*o, stretch{now, o.at(now), (*o)[len(*o)-1].ppm + ppm})
}

// monoAt is what this life's monotonic clock read at a true time.
func (p *process) monoAt(t time.Duration) time.Duration { return p.clock.at(t) - p.bornAt }

func (p *process) mono() time.Duration { return p.monoAt(p.now) }

// slew runs the monotonic clock too fast or slow. That leaves the host healthy.
func (p *process) slew(ppm time.Duration) (undo func()) {
	if p.slewing {
		return nothing
	}
	p.tracef("%s slews by %d ppm", p.name, int(ppm))
	p.slewing, p.hadClockFault = true, true
	p.clock.speedUp(p.now, ppm)
	return func() {
		p.slewing = false
		p.clock.speedUp(p.now, -ppm)
	}
}
