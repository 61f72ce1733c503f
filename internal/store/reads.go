package store

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/slots"
)

// The host reads copies to serve them and to scrub them. This file says where they are, and takes word of those that are bad.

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
		s.trackFor(t).lateCopies.Unreadable(n)
	} else if t.Lose(n, c) {
		s.trackFor(t).transfer.QueueRepair(n)
	}
	return true
}

// Intact says that a suspect has passed its check.
func (s *Store) Intact(h Held, now timeline.Instant) {
	s.clock.Advance(now)
	t := h.Place().Track
	playable := t.Decided(h.Slot) != nil || t.Init(h.Init) != nil
	if !s.book.Suspects.Has(h.AsSuspect()) || !playable {
		return
	}
	if !s.trackFor(t).lateCopies.Regain(h.Slot, h.Copy) && t.Channel.Active() {
		s.trackFor(t).keep(h.Slot, h.Copy, false)
	}
}

// Garbled says that a suspect was read, and failed its check.
func (s *Store) Garbled(h Held, now timeline.Instant) {
	s.clock.Advance(now)
	s.book.Suspects.NoteGarbled(h.AsSuspect())
}

// Lookup finds a copy by its digest. With a zero digest it finds the decided copy, or while this
// store knows of no decision, the one that it voted for or else the first.
func (s *Store) Lookup(ref Ref, want outcome.Digest) (Copy, bool) {
	copies, voted := s.copiesOf(ref)
	if want.IsZero() && s.IsGap(ref) {
		return Copy{}, false // a late copy is found only by its digest
	}
	if want.IsZero() {
		want = voted // a peer may have announced it already
	}
	if c, found := firstCopy(copies, func(c Copy) bool { return want.IsZero() || want == c.Digest }); found {
		return c, true
	}
	t, _ := s.trackOf(ref.Channel, ref.Track)
	if t == nil {
		return Copy{}, false
	}
	return t.StrayOf(ref.Slot, want)
}

// LookupChecksum finds a copy by its checksum, which is what viewers see of it.
func (s *Store) LookupChecksum(ref Ref, want outcome.Checksum) (Copy, bool) {
	copies, _ := s.copiesOf(ref)
	return firstCopy(copies, func(c Copy) bool { return want == c.Checksum })
}

// copiesOf returns the decided copy of a slot, or else all its copies and this store's vote.
func (s *Store) copiesOf(ref Ref) (copies [outcome.Sites]Copy, voted outcome.Digest) {
	t, _ := s.trackOf(ref.Channel, ref.Track)
	if t == nil || ref.Slot < 0 {
		return copies, voted
	}
	_, isLate := t.LateCopy(ref.Slot)
	r := t.Open().At(ref.Slot)
	if r != nil && !isLate {
		voted = r.Val.Mine().Vote.Digest
	}
	return t.CopiesOf(ref.Slot), voted
}

func firstCopy(copies [outcome.Sites]Copy, matches func(Copy) bool) (Copy, bool) {
	for _, c := range copies {
		if !c.IsGap() && matches(c) {
			return c, true
		}
	}
	return Copy{}, false
}
