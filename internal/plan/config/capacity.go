package config

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
)

// leastSpans is how many archive spans a disk must hold to be sure to empty again once it has filled. See journal/room-to-finish-a-span.md.
const leastSpans = 6

// untilFreed returns how much of a channel a store needs room for whatever the retention. A span has to end
// and be archived, which may take another span, and two live windows always stay.
func (c *Cluster) untilFreed(ch *Channel) time.Duration {
	return ch.SegmentDuration() * time.Duration(max(2*c.ArchiveSpan+2*c.Window, leastSpans*c.ArchiveSpan))
}

// KeptFor returns how much of a channel a store needs room for.
func (c *Cluster) KeptFor(ch *Channel) time.Duration { return max(c.Retention, c.untilFreed(ch)) }

// DiskNeeded returns the bytes that each store needs to hold its channels for the retention, or until
// they can be freed if that is longer, by name.
// It takes the busiest of the times from now on at which a channel starts or changes, or stores do.
func (c *Cluster) DiskNeeded(now time.Time) map[string]int64 {
	type step struct {
		at   time.Time
		bits int64 // a second, more or fewer
	}
	steps, kept := map[string][]step{}, c.Retention
	for _, ch := range c.Channels {
		kept = max(kept, c.untilFreed(ch))
		for _, tenures := range []Tenures{c.Tenures(0, ch), c.Tenures(1, ch), c.Tenures(2, ch)} {
			for _, tenure := range tenures {
				end := min(tenure.To, ch.End)
				for n := max(tenure.From, ch.First, ch.SlotAt(now)); n < end; n = ch.NextChange(n) {
					bits := ch.BitrateIn(n)
					steps[tenure.Store] = append(steps[tenure.Store], step{ch.Start(n), bits})
					if until := min(end, ch.NextChange(n)); until != Forever {
						steps[tenure.Store] = append(steps[tenure.Store], step{ch.Start(until), -bits})
					}
				}
			}
		}
	}
	needed := map[string]int64{}
	for store, all := range steps {
		slices.SortStableFunc(all, func(a, b step) int { return a.at.Compare(b.at) })
		var bits int64
		for i, s := range all {
			if bits += s.bits; i+1 == len(all) || all[i+1].at.After(s.at) {
				needed[store] = max(needed[store], int64(float64(bits)/8*kept.Seconds()))
			}
		}
	}
	return needed
}

// BitrateIn returns the bits a second of all the channel's tracks in slot n.
func (ch *Channel) BitrateIn(n timeline.Slot) (bits int64) {
	for _, bitrate := range ch.PlanAt(n).Bitrates {
		bits += bitrate
	}
	return bits
}
