package store

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/store/policy"
)

// Corrupt says that a copy from Lookup failed its check, or could not be read.
func (s *Store) Corrupt(ref Ref, c Copy, now timeline.Instant) {
	if t, _ := s.trackOf(ref.Channel, ref.Track); t != nil {
		s.Unreadable(held(t.Track, ref.Slot, c), now)
	}
}

// Unreadable says the same of a copy from ToScrub or ToMove. It is no news of one that has been moved or freed since.
func (s *Store) Unreadable(h Held, now timeline.Instant) (isNews bool) {
	s.clock.Advance(now)
	t, n, c := h.track, h.Slot, h.Copy
	if !t.HasCopy(n, c) {
		return false
	}
	s.counters.Corrupt++
	s.scrub.alarm(s.clock.Now.Mono)
	t.Suspect(n, c)
	s.book.Free(c)
	_, isLate := t.LateCopy(n)
	if isLate {
		place{s.trackFor(t), n}.carryOut(s.book.LateCopies.Unreadable(t.LateKey(n)))
	} else if t.Lose(n, c) {
		s.trackFor(t).queueRepair(n)
	}
	return true
}

// Intact says that a suspect has passed its check.
func (s *Store) Intact(h Held, now timeline.Instant) {
	s.clock.Advance(now)
	t := h.track
	playable := t.Ledger().At(h.Slot) != nil || t.Init(h.Init) != nil
	if s.book.Suspects.Has(h.suspect()) && t.Channel.Active() && playable {
		s.trackFor(t).keep(h.Slot, h.Copy, false)
	}
}

// Garbled says that a suspect was read, and failed its check.
func (s *Store) Garbled(h Held, now timeline.Instant) {
	s.clock.Advance(now)
	s.book.Suspects.NoteGarbled(h.suspect())
}

// suspectsToTry frees the suspects that are needless, and returns the next of the rest, within limits.
func (s *Store) suspectsToTry(copies int, bytes int64) (batch []Held) {
	for range min(len(s.book.Suspects.All()), policy.ScrubEffort) {
		if len(batch) >= copies || bytes <= 0 {
			break
		}
		c, kept := s.book.NextSuspect(s.disk.Needless)
		if kept && c.Track.Channel.Active() && !c.Stray() {
			h := held(c.Track, c.Slot, c.Copy)
			h.Suspect = true
			batch, bytes = append(batch, h), bytes-int64(c.Size)
		}
	}
	return batch
}
