package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
)

// Link sets the round trip or the capacity between each place of Between and each of And.
type Link struct {
	Between   Names          `yaml:"between"`
	And       Names          `yaml:"and"`
	RoundTrip *time.Duration `yaml:"round_trip"`
	Mbit      float64        `yaml:"mbit"`
	Capacity  float64        `yaml:"capacity"` // in place of Mbit: times the published bitrate
	line      int
}

// Wire is what a path is like while no fault hits it.
type Wire struct {
	Delay time.Duration
	Rate  float64 // bytes a second; 0 for no limit
}

// PublishedRate returns the bytes a second of all of a cluster's channels.
func PublishedRate(c *config.Cluster) (rate float64) {
	for _, ch := range c.Channels {
		for _, t := range ch.Tracks {
			rate += float64(t.Bitrate) / 8
		}
	}
	return rate
}

func rateOf(c *config.Cluster, mbit, capacity float64) float64 {
	return mbit*1e6/8 + capacity*PublishedRate(c)
}

// Rate returns the bytes a second that a throttle leaves, or 0 for any other fault.
func (f *Fault) Rate(c *config.Cluster) float64 { return rateOf(c, f.Mbit, f.Capacity) }

func (l Link) check() error {
	switch {
	case l.RoundTrip != nil && (*l.RoundTrip < 0 || *l.RoundTrip > maxDelay):
		return fmt.Errorf("round_trip is from 0s to %v", maxDelay)
	case !(l.Mbit >= 0 && l.Capacity >= 0) || l.Mbit > 0 && l.Capacity > 0:
		return errors.New("give either mbit or capacity, above 0")
	}
	return nil
}

// Path is one direction between two places.
type Path struct{ From, To string }

func (p Path) String() string { return p.From + ">" + p.To }

// Back returns the other direction.
func (p Path) Back() Path { return Path{p.To, p.From} }

// The reference load's round trips, in milliseconds: from each site to the sites and then the regions.
var (
	referenceTrips = [][]time.Duration{
		{0, 20, 60, 10, 45, 80, 10},
		{20, 0, 50, 45, 10, 45, 80},
		{60, 50, 0, 80, 80, 10, 45},
	}
	betweenRegions time.Duration = 60
)

// Wires returns what every path is like.
func (s *Scenario) Wires(c *config.Cluster) (map[Path]Wire, error) {
	wires := map[Path]Wire{}
	all := slices.Concat(local.SiteNames[:], local.RegionNames)
	for i, a := range all {
		for j, b := range all {
			trip := betweenRegions
			if min(i, j) < len(referenceTrips) {
				trip = referenceTrips[min(i, j)][max(i, j)]
			}
			if a != b {
				wires[Path{a, b}] = Wire{Delay: trip * time.Millisecond / 2}
			}
		}
	}
	for _, link := range s.Links {
		paths, err := cast{cluster: c}.paths(link.Between, link.And)
		if err = cmp.Or(err, link.check()); err != nil {
			return nil, fmt.Errorf("line %d: links: %w", link.line, err)
		}
		for _, path := range paths {
			wire := wires[path]
			if link.RoundTrip != nil {
				wire.Delay = *link.RoundTrip / 2
			}
			wire.Rate = cmp.Or(rateOf(c, link.Mbit, link.Capacity), wire.Rate)
			wires[path], wires[path.Back()] = wire, wire
		}
	}
	return wires, nil
}
