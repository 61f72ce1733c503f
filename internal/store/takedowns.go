package store

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Forsake gives up the copies of a takedown that have expired, and returns how many it still has. Most go with the
// low watermark, but that never passes the last windows of a channel, however long it is paused. Outcomes stay, and no rule on
// voting or repair changes: a copy that is archived and past the retention is one that nobody asks for again.
func (s *Store) Forsake(takedown config.Takedown, now timeline.Instant) (left int, known bool) {
	s.clock.Advance(now)
	ch := s.channels[config.NameID(takedown.Channel)]
	if ch == nil || !ch.Active() || !s.self.Started() {
		return 0, false
	}
	from, to := takedown.Slots(ch.Cfg)
	ch.takeDownLate(from, to)
	ch.retention.FreeExpired(from, to)
	for _, t := range ch.tracks {
		for _, e := range t.Ledger().Within(from, to) {
			if e.Val.Held() {
				left++
			}
		}
	}
	return left, true
}
