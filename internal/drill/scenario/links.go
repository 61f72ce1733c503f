package scenario

import (
	"fmt"
	"slices"
	"time"

	"lockstep/internal/config"
	"lockstep/internal/local"
)

// Link sets the round trip between each place of Between and each of And.
type Link struct {
	Between   Names         `yaml:"between"`
	And       Names         `yaml:"and"`
	RoundTrip time.Duration `yaml:"round_trip"`
	line      int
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

// Delays returns the one-way delay of every path.
func (s *Scenario) Delays(c *config.Cluster) (map[Path]time.Duration, error) {
	delays := map[Path]time.Duration{}
	set := func(a, b string, trip time.Duration) {
		if a != b {
			delays[Path{a, b}], delays[Path{b, a}] = trip/2, trip/2
		}
	}
	all := slices.Concat(local.SiteNames[:], local.RegionNames)
	for i, a := range all {
		for j, b := range all {
			trip := betweenRegions
			if min(i, j) < len(referenceTrips) {
				trip = referenceTrips[min(i, j)][max(i, j)]
			}
			set(a, b, trip*time.Millisecond)
		}
	}
	for _, link := range s.Links {
		paths, err := cast{cluster: c}.paths(link.Between, link.And)
		if err == nil && (link.RoundTrip < 0 || link.RoundTrip > maxDelay) {
			err = fmt.Errorf("round_trip is from 0s to %v", maxDelay)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: links: %w", link.line, err)
		}
		for _, path := range paths {
			set(path.From, path.To, link.RoundTrip)
		}
	}
	return delays, nil
}
