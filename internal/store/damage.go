package store

import (
	"slices"

	"lockstep/internal/media/timeline"
)

// Damaged reports whether the store still keeps the media files that its lost records may have named, and any damaged files of its votes log.
func (s *Store) Damaged() bool { return s.scrub.Damaged() }

func (s *Store) endDamage() {
	if s.Damaged() && s.self.Started() && !s.lostState && !slices.ContainsFunc(s.channelList, (*channel).incomplete) {
		s.scrub.EndDamage()
		s.log.Info("all that its lost records may have named is repaired")
	}
}

// incomplete reports whether the store lacks an outcome or a copy from before its start.
func (ch *channel) incomplete() bool {
	if !ch.Active() {
		return false
	}
	end := min(ch.SlotAt(ch.Now()-ch.Clock.Since(ch.Clock.StartedAt))+1, ch.Cfg.End)
	for _, membership := range ch.Memberships {
		from, to := max(membership.From, ch.LowWatermark.Below), min(membership.To, end)
		if membership.Mine && from < to && slices.ContainsFunc(ch.tracks, func(t *track) bool { return t.LacksOutcome(from, to) }) {
			return true
		}
	}
	return ch.transfer.Unrepaired() > 0
}

// Salvage takes one batch of records from a damaged file. Nothing in it is believed but where copies
// may lie: each becomes a suspect, which the scrub checks against its digest.
func (s *Store) Salvage(records []byte, now timeline.Instant) {
	s.clock.Advance(now)
	old := newStore(s.name, s.site, nil, timeline.Instant{})
	err := old.replay(records, 0)
	if err == nil {
		s.scrub.Salvage(&old.book)
	}
}
