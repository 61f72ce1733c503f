package store

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/late"
	"lockstep/internal/store/latecopy"
)

// ErrNoRoomForLate refuses a late copy, which may be sent again.
var ErrNoRoomForLate = latecopy.ErrNoRoom

// ErrNotKept is an ErrTooLate that says nothing of a request's later slots.
var ErrNotKept = latecopy.ErrNotKept

// LateCounts is how many late copies a store is working on.
type LateCounts = late.Counts

// IsGap reports whether a slot is a gap, so that an upload of it is a late copy, which nothing waits for.
func (s *Store) IsGap(ref Ref) bool {
	t, err := s.trackOf(ref.Channel, ref.Track)
	return err == nil && t.IsGap(ref.Slot)
}

// LateRefusal returns an error if an upload is a late copy that may not go to the disk. It may still be lent.
func (s *Store) LateRefusal(ref Ref) error {
	if !s.lateCopies.HasRoom() && s.IsGap(ref) {
		return ErrNoRoomForLate
	}
	return nil
}

// LateChannels returns the names of the channels that have a late copy which a region's archive has not reported.
func (s *Store) LateChannels(region string, archive uint64) (names []string) {
	for _, id := range s.book.LateCopies.ChannelsDueTo(late.Archive{Region: region, ID: archive}) {
		if ch := s.channels[id]; ch.Active() {
			names = append(names, ch.Cfg.Name)
		}
	}
	return names
}

// LateCopies takes a region's report on a channel, and returns the next late copies that it has not reported.
// The answer may leave only after the next sync.
func (s *Store) LateCopies(cfg *config.Channel, region string, r wire.LateReport, now timeline.Instant) []wire.LateCopy {
	s.clock.Advance(now)
	ch := s.channels[cfg.ID()]
	if ch == nil || !ch.Active() || ch.Fingerprint != r.Fingerprint || r.Archive == 0 {
		return nil
	}
	return ch.lateCopies.HearReport(region, r)
}
