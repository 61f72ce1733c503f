package health

import (
	"time"

	"lockstep/internal/store/policy"
)

// gauge turns one reading for each policy.GaugePeriod into a delay that is steady enough to tell peers of, since every
// change costs a status for each channel. It moves only when two readings in a row are well to one side of it.
type gauge struct {
	value time.Duration // 0 while the delay is usual
	last  time.Duration
}

func (g *gauge) take(reading, usual time.Duration) {
	if reading <= usual {
		reading = 0
	}
	low, high := min(reading, g.last), max(reading, g.last)
	switch {
	case low > g.value*5/4:
		g.value = low
	case high < g.value*3/4:
		g.value = high
	}
	g.last = reading
}

// period gathers a sample at each tick.
type period struct {
	began     time.Duration // running time
	sum, peak time.Duration
	samples   time.Duration
}

// add takes a sample, and returns the period if that has ended it. An overloaded store would measure its own queue, so it starts again.
func (p *period) add(clock *Clock, sample time.Duration) (ended period, ok bool) {
	if clock.Overloaded() {
		*p = period{began: clock.Running()}
		return period{}, false
	}
	p.sum, p.peak, p.samples = p.sum+sample, max(p.peak, sample), p.samples+1
	if clock.RanSince(p.began) < policy.GaugePeriod {
		return period{}, false
	}
	ended, *p = *p, period{began: clock.Running()}
	return ended, true
}

// gaugeLink is called at each tick. It goes by the mean, which counts a queue for as long as that stands.
func (p *Peer) gaugeLink() {
	if !p.IsStore || !p.Live() {
		return
	}
	ended, ok := p.trips.add(p.clock, p.onWire)
	if ok {
		p.link.take(ended.sum/ended.samples, policy.UsualRoundTrip)
	}
}

// SlowRoundTrips returns how long a round trip to the peer takes, if that is steadily longer than usual, or else 0.
func (p *Peer) SlowRoundTrips() time.Duration { return p.link.value }

// GaugeDisk is called at each tick, with how long the oldest write under way has taken.
func (s *Self) GaugeDisk(writing time.Duration) {
	if writing > policy.SlowWrite && !s.clock.Overloaded() {
		s.slowAt = s.clock.Now.Mono
	}
	ended, ok := s.writes.add(s.clock, writing)
	if ok {
		s.disk.take(ended.peak, policy.UsualWrite)
	}
}

// SlowWrites returns how long the store's longest writes take, if that is steadily longer than usual, or else 0.
func (s *Self) SlowWrites() time.Duration { return s.disk.value }
