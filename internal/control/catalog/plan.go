package catalog

import (
	"cmp"
	"maps"
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Follow returns the commands that bring the catalog's rules to a plan's: none, if they agree. They belong in the same
// entry of the log as the change of the plan. A channel that has left the plan keeps its rules, since its recordings stay.
func (s *State) Follow(plan *config.Cluster) []Command {
	commands := s.FollowRegions(plan.Regions)
	for _, ch := range plan.Channels {
		commands = append(commands, s.FollowChannel(ch, plan.ArchiveSpan)...)
	}
	return commands
}

// FollowRegions is Follow for the plan's regions alone.
func (s *State) FollowRegions(regions []config.Region) (commands []Command) {
	for _, region := range regions {
		r, known := s.Regions[region.Name]
		if !known || r.hasLeft() || r.Retention.Planned != cmp.Or(region.Archive.Retention, Forever) {
			commands = append(commands, Command{SetRegion: &SetRegion{region.Name, region.Archive.Retention}})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(s.Regions)) {
		planned := slices.ContainsFunc(regions, func(region config.Region) bool { return region.Name == name })
		if !planned && !s.Regions[name].hasLeft() {
			commands = append(commands, Command{RemoveRegion: &RemoveRegion{name}})
		}
	}
	return commands
}

// FollowChannel is Follow for one channel.
func (s *State) FollowChannel(ch *config.Channel, archiveSpan int64) []Command {
	c := SetChannel{ch.Name, StartOf(ch, ch.First), ch.ArchiveRetention, Held(ch, archiveSpan, ch.Holds)}
	if !c.changes(s) {
		return nil
	}
	return []Command{{SetChannel: &c}}
}

// StartOf returns when a slot starts. That of config.Forever is Never.
func StartOf(ch *config.Channel, slot timeline.Slot) Time {
	if slot == config.Forever {
		return Never
	}
	return At(ch.Start(slot))
}

// Held returns the times of the whole spans that some holds overlap. An archive deletes a span whole, so a hold on its first
// second is in time for as long as its last second is wanted.
func Held(ch *config.Channel, archiveSpan int64, holds []config.Hold) (held Set) {
	const centuries = 250 * 365 * 24 * 60 * 60 * 1000 // after the epoch, a time.Duration overflows a little later
	span, horizon := ch.Slots(archiveSpan), At(ch.Epoch)+centuries
	for _, h := range holds {
		if At(h.From) >= horizon {
			continue
		}
		first, until := max(ch.SlotAt(h.From), 0), Never
		if !h.Until.IsZero() && At(h.Until) < horizon {
			end := max(ch.SlotFrom(h.Until), 0) + span - 1
			until = StartOf(ch, end-end%span)
		}
		held = held.Union(Range(StartOf(ch, first-first%span), until))
	}
	return held
}
