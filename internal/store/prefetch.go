package store

import (
	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
)

// LoneSupplier returns the only peer that this store can decide a slot with, if it has no copy of
// the slot yet. Should its own upload fail, it will need that peer's bytes.
func (s *Store) LoneSupplier(ref Ref, now timeline.Instant) (string, bool) {
	s.advance(now)
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return "", false
	}
	ch, n := t.ch, ref.Slot
	if role, _ := ch.roleAt(n); role != voter || n < ch.liveFrom() || n >= ch.horizon() || t.ledger.At(n) != nil {
		return "", false
	}
	if r := t.open.At(n); r != nil && !r.Val.copies[0].IsGap() {
		return "", false
	}
	name, able := "", 0
	for site, look := range ch.looks(n) {
		if look.Live && !look.Starting {
			name, able = ch.seatAt(n).peers[site].name, able+1
		}
	}
	return name, able == 1
}

// Prefetched says that the host can answer a Fetch of v at once. The store makes one only if that
// peer offers v, and this site has no copy by then.
func (s *Store) Prefetched(ref Ref, from string, v outcome.Value, now timeline.Instant) {
	s.advance(now)
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return
	}
	if r, p := t.undecided(ref.Slot, t.ch.horizon()), s.peers[from]; r != nil && p != nil {
		r.Val.Prefetched(p.site, v)
		t.step(r)
	}
}
