package store

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// LiveFrom returns a slot before which nothing is live in any region, so that it may be taken down. While
// publishing pauses the window stands still. That of an ended channel goes on with the clock, until it has passed the end.
func (s *Store) LiveFrom(cfg *config.Channel) (timeline.Slot, bool) {
	ch := s.channels[cfg.ID()]
	if ch == nil || !ch.Active() || !s.self.Started() {
		return 0, false
	}
	edge := ch.Slot()
	if top := ch.Top(); top < ch.Cfg.End {
		edge = min(edge, top)
	}
	return edge - ch.Window() - ch.Cfg.Slots(outcome.PauseSlots), true
}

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
