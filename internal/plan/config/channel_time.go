package config

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// TimeAt returns the channel's own time when the hosts' clocks say now. Whatever dates a change to a channel, or asks how far
// it has come, goes by this. A late source does not take back a start that has passed, since stores go by their hosts until they hear it.
func (ch *Channel) TimeAt(now time.Time) time.Time {
	return now.Add(max(ch.Ahead, min(ch.Start(ch.First).Sub(now), 0)))
}

// Present returns the slot that the channel is making when the hosts' clocks say now.
func (ch *Channel) Present(now time.Time) timeline.Slot { return ch.SlotAt(ch.TimeAt(now)) }

// AssignsAt returns the time of the slot from which a store takes over "at once". That is now, unless a late source has yet to reach
// an end which the hosts' clocks have passed.
func (ch *Channel) AssignsAt(now time.Time) time.Time {
	if ch.SlotFrom(now) >= ch.End && ch.SlotFrom(ch.TimeAt(now)) < ch.End {
		return ch.Start(ch.End - 1)
	}
	return now
}

// VotingSlot returns a slot of the tenure whose store votes for a site when the hosts' clocks say now. Stores change by the source's
// time, so a late source keeps its store past the date of a move, unless that store has failed and been replaced at once.
func (ch *Channel) VotingSlot(site outcome.Site, now time.Time) timeline.Slot {
	return max(min(ch.SlotFrom(ch.TimeAt(now)), ch.SlotFrom(now)), ch.AssignedAtOnce(site))
}

// ReplacesFrom returns the date of an assignment that replaces a site's failed store at once. It takes the place of a move that is due
// and that a late source has yet to reach, or the failed store would stay until then.
func (c *Cluster) ReplacesFrom(site outcome.Site, ch *Channel, now time.Time) time.Time {
	from := ch.AssignsAt(now)
	if voting := c.Tenures(site, ch).At(ch.VotingSlot(site, now)); voting.To <= ch.SlotFrom(from) && voting.To < ch.End {
		return ch.Start(voting.To)
	}
	return from
}
