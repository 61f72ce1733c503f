package api

import (
	"slices"
	"sync"
	"time"
)

const (
	// ClocksEvery is how often a member should read the other members' and the witnesses' clocks.
	ClocksEvery = time.Second
	// readingLasts is how long a reading counts.
	readingLasts = 10 * ClocksEvery
)

// Clock tells the time by the median of the three members' clocks, so that no one host's moves it. The witnesses' clocks stand in
// for members that are silent. It is safe for concurrent use.
type Clock struct {
	wall    func() time.Time
	elapsed func() time.Duration

	mu       sync.Mutex
	readings map[string]Reading // by node
}

// Reading is what another node's clock showed at some moment between two of this host's.
type Reading struct {
	Time            time.Time
	Asked, Answered time.Duration // by the Clock's monotonic time
	OfMember        bool
}

// NewClock takes the host's clock, and its monotonic time.
func NewClock(wall func() time.Time, elapsed func() time.Duration) *Clock {
	return &Clock{wall: wall, elapsed: elapsed, readings: map[string]Reading{}}
}

// Hear takes a reading of a node's clock.
func (c *Clock) Hear(node string, r Reading) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.readings[node] = r
}

// Now differs from the host's clock only by as much as two others show that to be wrong. So a slow answer never moves it.
func (c *Clock) Now() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	before, own, after := c.elapsed(), c.wall(), c.elapsed()
	var members, witnesses []time.Duration
	for node, r := range c.readings {
		least, most := r.Time.Add(before-r.Answered).Sub(own), r.Time.Add(after-r.Asked).Sub(own)
		switch ahead := min(max(0, least), most); {
		case after-r.Answered > readingLasts:
			delete(c.readings, node)
		case r.OfMember:
			members = append(members, ahead)
		default:
			witnesses = append(witnesses, ahead)
		}
	}
	if len(members) < 2 {
		members = append(members, witnesses...)
	}
	all := append(members, 0)
	slices.Sort(all)
	return own.Add(min(max(0, all[(len(all)-1)/2]), all[len(all)/2]))
}
