package anchor

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// proposeSwitch changes the active input: at once if it has died or fallen behind, and otherwise with two segments' notice.
func (v *Voter) proposeSwitch(next *Decision, words [Inputs]sightings, s *Scene) bool {
	now, before := v.channelTime(s), next.Switches
	present, coming := before.At(s.slotAt(now)), before.At(config.Forever)
	soon := s.segmentFrom(now + 2*s.Channel.SegmentDuration())
	pinned, isPinned := pin(s.Channel)
	failOver := func(dead Input) {
		diedAt := max(words[dead].reached(), now-s.Channel.SegmentDuration()-silence)
		next.addSwitch(Switch{s.segmentFrom(diedAt), dead.Other()})
	}
	switch {
	case isPinned && coming != pinned:
		next.addSwitch(Switch{soon, pinned})
	case isPinned:
	case hasFailed(coming, words):
		failOver(coming)
	case hasFailed(present, words) && before.At(s.segmentFrom(now)) == present:
		failOver(present)
	case isWorse(coming, words, s):
		next.addSwitch(Switch{soon, coming.Other()})
	case coming == Backup && hasRecovered(words, probation(before, now, s)):
		next.addSwitch(Switch{soon, Primary})
	}
	return !slices.Equal(before, next.Switches)
}

// takeover is the newest switch, and the slot from which its input has the air.
type takeover struct {
	Switch
	airsFrom timeline.Slot
}

// noteTakeover looks at a switch when it is new. If the input before has died, the other fills the slots from there to the switch.
func (v *Voter) noteTakeover(s *Scene) {
	all := v.decision.Switches
	if len(all) == 0 || all[len(all)-1] == v.takeover.Switch {
		return
	}
	last := all[len(all)-1]
	v.takeover, v.dirty = takeover{last, last.From}, true
	before := v.sightings(last.Input.Other(), s)
	diedAt := before.reached()
	if _, pinned := pin(s.Channel); !pinned && !before[0].isOnTime() && s.slotAt(diedAt) >= last.From-s.Channel.Slots(1) {
		v.takeover.airsFrom = min(s.slotAt(diedAt), last.From)
	}
}

// AirsFrom returns the first slot that viewers get from a switch's input.
func (v *Voter) AirsFrom(s Switch) timeline.Slot {
	if s == v.takeover.Switch {
		return v.takeover.airsFrom
	}
	return s.From
}

// pin returns the input that the operator has chosen, if any.
func pin(ch *config.Channel) (input Input, pinned bool) {
	if ch.Feed.Use == config.UseBackup {
		return Backup, true
	}
	return Primary, ch.Feed.Use == config.UsePrimary
}

// hasFailed reports whether no site has an input on time, while some site has had the other throughout the silence.
func hasFailed(i Input, words [Inputs]sightings) bool {
	return len(words[i].onTime()) == 0 && words[i.Other()].steadyFor(silence) > 0
}

// isWorse reports whether some site has the other input with fewer faults than every site has this one.
// The other must have been there for long enough to show its own.
func isWorse(i Input, words [Inputs]sightings, s *Scene) bool {
	fed := words[i].onTime()
	return slices.ContainsFunc(words[i.Other()].onTime().that(Placed), func(other Sighting) bool {
		isKnown := other.Steady >= faultsShowIn*s.Channel.SegmentDuration()+leastSlip && other.Steady-other.Spoilt >= silence
		return isKnown && !slices.ContainsFunc(fed, func(word Sighting) bool { return !other.Faults.fewerThan(word.Faults) })
	})
}

// hasRecovered reports whether the primary has for a time been no worse than the backup, at two sites or at as many as have that.
// Its past faults do not count while the backup keeps losing packets at every site.
func hasRecovered(words [Inputs]sightings, probation time.Duration) bool {
	backup := words[Backup].onTime()
	var primary sightings
	for _, word := range words[Primary] {
		if slices.ContainsFunc(backup, func(other Sighting) bool { return !other.Faults.Loses }) {
			word.Steady -= word.Spoilt
		}
		if !slices.ContainsFunc(backup, func(other Sighting) bool { return other.Faults.fewerThan(word.Faults) }) {
			primary = append(primary, word)
		}
	}
	return primary.steadyFor(probation) >= min(max(len(backup), 1), 2)
}

// isOnTime reports whether the site gets pictures as they fall due, whatever their timestamps.
func (s Sighting) isOnTime() bool { return s.Standing != Unfed && !s.Lags }

// onTime returns the sites that get the channel's pictures so, or may.
func (all sightings) onTime() sightings {
	return slices.DeleteFunc(all.that(Arriving, Unplaced, Placed), func(word Sighting) bool { return !word.isOnTime() })
}

// steadyFor counts the sites that are on time, and have been placed for so long.
func (all sightings) steadyFor(d time.Duration) (sites int) {
	for _, word := range all {
		if word.Standing == Placed && !word.Lags && word.Steady >= d {
			sites++
		}
	}
	return sites
}

// probation returns how long the primary must work before it returns.
func probation(switches Switches, now time.Duration, s *Scene) time.Duration {
	failures := 0
	for _, past := range switches {
		if past.Input == Backup && past.From >= s.slotAt(now-flapsCount) {
			failures++
		}
	}
	return min(firstProbation<<max(failures-1, 0), longestProbation)
}
