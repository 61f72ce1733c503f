package store

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/store/slots"
)

// Held is a copy on this store's disk, which the host is to read.
type Held = slots.Held

// ToScrub returns the next copies to read back from the disk. The host reports suspects with Intact or Garbled,
// and other copies that are bad with Unreadable.
func (s *Store) ToScrub(now timeline.Instant) (batch []Held) {
	s.clock.Advance(now)
	if !s.self.Started() {
		return nil
	}
	return s.scrub.Next(s.fetches.LiveRate())
}

// Corrupt says that a copy from Lookup failed its check, or could not be read.
func (s *Store) Corrupt(ref Ref, c Copy, now timeline.Instant) {
	if t, _ := s.trackOf(ref.Channel, ref.Track); t != nil {
		s.Unreadable(t.Held(ref.Slot, c), now)
	}
}

// Unreadable says the same of a copy from ToScrub or ToMove. It is no news of one that has been moved or freed since.
func (s *Store) Unreadable(h Held, now timeline.Instant) (isNews bool) {
	s.clock.Advance(now)
	t, n, c := h.Place().Track, h.Slot, h.Copy
	if !t.HasCopy(n, c) {
		return false
	}
	s.counters.Corrupt++
	s.scrub.Alarm()
	t.Suspect(n, c)
	s.book.Free(c)
	_, isLate := t.LateCopy(n)
	if isLate {
		place{s.trackFor(t), n}.carryOut(s.book.LateCopies.Unreadable(t.LateKey(n)))
	} else if t.Lose(n, c) {
		s.trackFor(t).transfer.QueueRepair(n)
	}
	return true
}

// Intact says that a suspect has passed its check.
func (s *Store) Intact(h Held, now timeline.Instant) {
	s.clock.Advance(now)
	t := h.Place().Track
	playable := t.Ledger().At(h.Slot) != nil || t.Init(h.Init) != nil
	if s.book.Suspects.Has(h.AsSuspect()) && t.Channel.Active() && playable {
		s.trackFor(t).keep(h.Slot, h.Copy, false)
	}
}

// Garbled says that a suspect was read, and failed its check.
func (s *Store) Garbled(h Held, now timeline.Instant) {
	s.clock.Advance(now)
	s.book.Suspects.NoteGarbled(h.AsSuspect())
}
