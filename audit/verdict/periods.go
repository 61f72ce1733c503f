package verdict

import (
	"fmt"
	"maps"
	"slices"

	"lockstep/audit/record"
)

// periods checks the live MPDs' Periods: that none changes, and that each has a reason to start.
func (j *judge) periods() {
	live := make([][]record.Sighting, len(j.cluster.Channels))
	for _, s := range j.Sightings {
		if s.Period.ID != 0 {
			live[s.Channel] = append(live[s.Channel], s)
		}
	}
	for channel, sightings := range live {
		starts := map[int64]record.Millis{} // when each Period was first seen
		for _, s := range sightings {
			if at, ok := starts[s.Period.ID]; !ok || s.At < at {
				starts[s.Period.ID] = s.At
			}
		}
		j.samePeriods(sightings, slices.Sorted(maps.Keys(starts)))
		j.neededPeriods(int32(channel), starts)
	}
}

// samePeriods demands that a slot is always in the latest Period that any MPD starts at or before it, and that a Period
// keeps its times.
func (j *judge) samePeriods(sightings []record.Sighting, starts []int64) {
	first := map[key]record.Period{} // by track and id
	for _, s := range sightings {
		id := slotKey(s.Channel, s.Track, s.Period.ID)
		if _, ok := first[id]; !ok {
			first[id] = s.Period
		}
		next, _ := slices.BinarySearch(starts, s.Period.ID+1)
		k := key{s.Channel, s.Track, s.Slot, s.Part}
		j.require(next == len(starts) || s.Slot < starts[next], Rewritten, k, s.At, func() string {
			return fmt.Sprintf("it is in Period %d, but another MPD starts Period %d", s.Period.ID, starts[next])
		})
		j.require(s.Period == first[id], Rewritten, k, s.At, func() string { return fmt.Sprintf("its Period %+v became %+v", first[id], s.Period) })
	}
}

// neededPeriods demands that a Period starts only at a gap, just after one, at a change of init segment, or within
// three segments of a time when some store could not decide slots.
func (j *judge) neededPeriods(channel int32, starts map[int64]record.Millis) {
	ch, around := j.cluster.Channels[channel], 3*j.segment(channel)
	some, all := j.hindered(channel, j.last)
	for slot := max(ch.First, ch.SlotAt(j.Time(around))) + 1; ; slot++ { // the faults before the record are not known
		start, end := j.slotSpan(channel, slot)
		at, started := starts[slot]
		var cause string
		switch {
		case end > j.last:
			return
		case j.anyGap(channel, slot-1) || j.anyGap(channel, slot):
			cause = "at a gap"
		case j.newInit(channel, slot):
			cause = "at a change of init segment"
		case j.blackoutEdge(channel, slot):
			cause = "at a blackout's edge"
		case ch.Parts > 0 && j.differ(channel): // a change of init segment between two parts is in no playlist
			cause = "for a reason that cannot be seen"
		case all.touch(start-around, end+around):
			cause = "near a pause"
		case some.touch(start-around, end+around):
			cause = "with a store out, but no pause"
		default:
			j.require(!started, NeedlessPeriod, slotKey(channel, 0, slot), at, func() string { return "it starts a Period, with no gap and no store out" })
			continue
		}
		if started {
			j.report.Counts["live Periods started "+cause]++
		}
	}
}

func (j *judge) blackoutEdge(channel int32, slot int64) bool {
	return slices.ContainsFunc(j.Blackouts, func(b record.Blackout) bool { return b.Channel == channel && (slot == b.First || slot == b.Last+1) })
}

func (j *judge) newInit(channel int32, slot int64) bool {
	for track := range int32(len(j.cluster.Channels[channel].Tracks)) {
		if j.listed[slotKey(channel, track, slot)].Init != j.listed[slotKey(channel, track, slot-1)].Init {
			return true
		}
	}
	return false
}

func (j *judge) anyGap(channel int32, slot int64) bool {
	for track := range j.cluster.Channels[channel].Tracks {
		if j.listed[slotKey(channel, int32(track), slot)].Gap {
			return true
		}
	}
	return false
}
