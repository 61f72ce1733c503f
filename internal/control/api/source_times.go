package api

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/media/timeline"
)

const (
	// SourceTimesEvery is how often the log's leader should call NoteSourceTimes.
	SourceTimesEvery = time.Second
	// The plan's figure for a channel may be off by steadyTolerance, or by movingTolerance while each reading differs
	// from the last by over readingJitter. So a source that keeps time costs the log nothing, and one that wanders little.
	steadyTolerance, movingTolerance, readingJitter = time.Second, 3 * time.Second, 250 * time.Millisecond
	// sourceTimesBatch bounds the channels of one entry.
	sourceTimesBatch = 500
)

// SourceTimes says, by channel, how far its source is ahead of the hosts' clocks.
type SourceTimes map[string]time.Duration

// AgreedSourceTimes joins the voters' answers. Publishing takes two sites, so it goes by the second furthest.
// No one site's input or clock then moves it ahead. A figure beyond maxSkew may be a host's wrong clock, so it counts only if another site has it too.
func AgreedSourceTimes(answers []SourceTimes, maxSkew time.Duration) SourceTimes {
	said, agreed := map[string][]time.Duration{}, SourceTimes{}
	for _, answer := range answers {
		for name, ahead := range answer {
			said[name] = append(said[name], ahead)
		}
	}
	for name, all := range said {
		isAlone := func(ahead time.Duration) bool {
			alike := slices.DeleteFunc(slices.Clone(said[name]), func(other time.Duration) bool { return (other - ahead).Abs() > timeline.MaxSlewed })
			return len(alike) < 2
		}
		all = slices.DeleteFunc(slices.Clone(all), func(ahead time.Duration) bool { return ahead.Abs() > maxSkew && isAlone(ahead) })
		if len(all) >= 2 {
			slices.Sort(all)
			agreed[name] = all[len(all)-2]
		}
	}
	return agreed
}

// NoteSourceTimes gives the plan the times that it has wrong, given this reading and the last. The next makes up for a stale change.
func (s *Server) NoteSourceTimes(ctx context.Context, times, last SourceTimes) error {
	d, noted := draft.New(s.state, Cluster, s.now()), 0
	for _, name := range slices.Sorted(maps.Keys(times)) {
		record, ahead, tolerance := s.state.Channel(name), times[name], steadyTolerance
		if (ahead - last[name]).Abs() > readingJitter {
			tolerance = movingTolerance
		}
		if noted < sourceTimesBatch && record.Exists() && (ahead-record.Ahead).Abs() > tolerance && d.NoteAhead(name, ahead.Round(10*time.Millisecond)) {
			noted++
		}
	}
	if noted == 0 {
		return nil
	}
	err := s.commitOwn(ctx, d)
	if errors.Is(err, errStale) {
		return nil
	}
	return err
}
