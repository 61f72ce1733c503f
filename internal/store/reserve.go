package store

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// Need is whether a store has use for a reserve: an upload that its host keeps in memory, because the
// site is at neither end of the slot's route. That saves one of four writes of each published byte.
//
// Invariant: a reserve is neither acknowledged nor offered. To the core it is an upload that is still
// arriving, so losing it is no worse than losing that.
type Need uint8

const (
	NotYet     Need = iota // ask again after TickEvery
	Needed                 // make it durable, and then call Complete
	Superseded             // other bytes are decided, and so are durable at two sites; call Complete with no Location
)

// MayReserve reports whether an upload that has just begun may be kept as a reserve.
func (s *Store) MayReserve(ref Ref, now timeline.Instant) bool {
	s.clock.Advance(now)
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil || !t.Differs {
		return false
	}
	sites := t.ch.routes.SitesOf(t.Track, ref.Slot)
	route, ok := sites.Route(0)
	return ok && route.Sender != s.site && route.Receiver != s.site && t.ch.Late(ref.Slot) < t.ch.Segment/2
}

// NeedOf says what to do with a reserve that is complete.
func (s *Store) NeedOf(ref Ref, own outcome.Digest, now timeline.Instant) Need {
	s.clock.Advance(now)
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return Needed
	}
	if e := t.Ledger().At(ref.Slot); e != nil && e.Val.Digest != own && !e.Val.IsLost() {
		return Superseded
	} else if e == nil && t.ch.routes.GoesOnWithout(t.Track, ref.Slot) {
		return NotYet
	}
	return Needed
}
