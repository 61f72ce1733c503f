package store

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Holdings says how far each channel has come that the store has a membership on.
func (s *Store) Holdings() (all []config.Holding) {
	for _, ch := range s.channelList {
		if ch.Active() && ch.IsMember() {
			all = append(all, config.Holding{Channel: ch.Cfg.Name, Archived: ch.archivedBelow(), Decided: ch.Top()})
		}
	}
	return all
}

// lastArchived returns the slot below which some archive was last heard to have everything, in this run or an earlier one.
func (ch *channel) lastArchived() timeline.Slot {
	below := ch.LowWatermark.Below
	for _, r := range ch.archives.reports {
		below = max(below, r.below)
	}
	return below
}
