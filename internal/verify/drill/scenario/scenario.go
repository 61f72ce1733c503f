// Package scenario reads a drill's YAML file, and turns it into a cluster and a timetable of faults.
package scenario

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"lockstep/internal/operator/local"
	"lockstep/internal/verify/judge"
	"lockstep/internal/verify/judge/watch"
)

// Limits of a scenario.
const (
	maxDuration = 30 * 24 * time.Hour
	maxViewers  = 10_000_000
)

// Scenario is a drill's file. docs/drills.md describes each key.
type Scenario struct {
	About    string        `yaml:"about"`
	Seed     uint64        `yaml:"seed"`
	Duration time.Duration `yaml:"duration"`

	Channels         int           `yaml:"channels"` // of the reference load
	Age              time.Duration `yaml:"age"`      // how long before the cluster its channels began
	BitrateScale     float64       `yaml:"bitrate_scale"`
	Mix              local.Mix     `yaml:"mix"`
	Nodes            local.Size    `yaml:"nodes"`
	Tiebreaker       string        `yaml:"tiebreaker"`    // the site that has no encoders, if any
	MembersApart     bool          `yaml:"members_apart"` // the control members are stores with no channels
	Part             string        `yaml:"part"`          // seconds in a low-latency part of the generated channels
	Protect          *Protect      `yaml:"protect"`       // the generated channels are encrypted
	Differ           bool          `yaml:"differ"`
	Dropouts         bool          `yaml:"dropouts"`
	ArchiveRetention time.Duration `yaml:"archive_retention"`
	CacheMiB         int64         `yaml:"cache_mib"`
	MaxDiskMiB       int64         `yaml:"max_disk_mib"`

	// These two hold keys of the cluster file, and are checked by its own reader.
	Cluster map[string]yaml.Node `yaml:"cluster"`
	Inputs  map[string]yaml.Node `yaml:"inputs"` // by site

	Encoders []Encoders     `yaml:"encoders"`
	Links    []Link         `yaml:"links"`
	Viewers  watch.Audience `yaml:"viewers"`
	Watch    judge.Sampling `yaml:"watch"`
	Faults   []Fault        `yaml:"faults"`
}

// Load reads a scenario. Each setting, such as "viewers.count=100", replaces what the file says.
func Load(path string, settings ...string) (*Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s, err := Parse(text, settings...)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Parse is Load for a file's text.
func Parse(text []byte, settings ...string) (*Scenario, error) {
	s := &Scenario{
		BitrateScale: 0.02, CacheMiB: 256,
		Viewers: watch.Audience{Count: 200, Zipf: 1.1, Blocking: 0.5, DASH: 0.1, Hopping: 0.1, Rewind: 0.02, Depth: 30 * time.Second, Segments: 0.1},
		Watch:   judge.Sampling{Playlists: 1, Bodies: 0.02, Hops: 0.25, Reread: 0.05},
	}
	if err := s.decode(text); err != nil {
		return nil, err
	}
	for _, setting := range settings {
		key, value, ok := strings.Cut(setting, "=")
		if !ok {
			return nil, fmt.Errorf("the setting %q is not KEY=VALUE", setting)
		}
		for _, part := range slices.Backward(strings.Split(key, ".")) {
			value = "{" + part + ": " + value + "}"
		}
		if err := s.decode([]byte(value)); err != nil {
			return nil, fmt.Errorf("the setting %q: %w", setting, err)
		}
	}
	if s.Seed == 0 {
		s.Seed = 1 + rand.Uint64N(1<<32)
	}
	return s, s.check()
}

func (s *Scenario) check() error {
	switch v := s.Viewers; {
	case s.Duration < time.Second || s.Duration > maxDuration:
		return errors.New("duration: give a time from 1s to 720h")
	case s.Age < 0 || s.Age > maxDuration:
		return errors.New("age: give a time from 0s to 720h")
	case s.Channels == 0 && s.Cluster["channels"].Kind == 0:
		return errors.New("there is no channel: set channels, or list some under cluster")
	case min(s.Nodes.Encoders, s.Nodes.Stores, s.Nodes.Packagers, s.Nodes.Groups) < 0 || max(s.Nodes.Encoders, s.Nodes.Stores, s.Nodes.Packagers) > local.Ports:
		return fmt.Errorf("nodes: each count is from 0 to %d", local.Ports)
	case s.CacheMiB < 1 || s.CacheMiB > 1<<20:
		return errors.New("cache_mib: give a number from 1 to 1048576")
	case s.MaxDiskMiB < 0 || s.MaxDiskMiB > 1<<30:
		return errors.New("max_disk_mib: give a number from 0 to 1073741824")
	case min(v.Count, v.Stalled) < 0 || max(v.Count, v.Stalled) > maxViewers:
		return fmt.Errorf("viewers: count and stalled are from 0 to %d", maxViewers)
	case !(v.Zipf >= 0 && v.Rate >= 0) || v.Poll < 0 || v.Depth < 0:
		return errors.New("viewers: zipf, rate, poll and depth cannot be negative")
	case v.Rate > 0 && v.Poll > 0:
		return errors.New("viewers: give rate or poll, not both")
	case !shares(v.Blocking, v.DASH, v.Hopping, v.Rewind, v.Segments):
		return errors.New("viewers: blocking, dash, hopping, rewind and segments are shares from 0 to 1")
	case slices.ContainsFunc(v.Storms, func(s watch.Storm) bool { return s.Readers < 1 || s.Readers > maxViewers || s.For <= 0 || s.Depth < 0 }):
		return errors.New("viewers: each storm needs readers and a for")
	case !shares(s.Watch.Playlists, s.Watch.Bodies, s.Watch.Hops, s.Watch.Reread) || s.Watch.Playlists == 0:
		return errors.New("watch: each value is a share from 0 to 1, and playlists is above 0")
	}
	var mistakes []error
	for i := range s.Faults {
		mistakes = append(mistakes, s.Faults[i].blame(s.Faults[i].check(s.Duration)))
	}
	return errors.Join(mistakes...)
}

func shares(values ...float64) bool {
	return !slices.ContainsFunc(values, func(v float64) bool { return !(v >= 0 && v <= 1) })
}
