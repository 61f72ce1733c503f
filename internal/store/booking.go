package store

import "time"

// Booking reports whether the store's plan has a slot on that track, and how long it is until the slot ends.
// Until then, a later plan may add one that this plan lacks.
func (s *Store) Booking(ref Ref) (booked bool, endsIn time.Duration) {
	ch, n := s.channels[ref.Channel.ID()], ref.Slot
	if ch == nil || ch.Cfg == nil || ch.voters.End() != 0 && n >= ch.voters.End() {
		return false, 0
	}
	samePositions := ref.Track < len(ch.Cfg.Tracks) && ref.Channel.Fingerprint() == ch.Fingerprint
	return samePositions && n < ch.Cfg.End && ch.Cfg.Carries(ref.Track, n), -ch.Late(n)
}
