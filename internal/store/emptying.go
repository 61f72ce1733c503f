package store

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store/policy"
)

// Media files are deleted whole, and every channel writes to the same ones. So that a few copies
// which must stay do not hold a file of other channels' bytes, they are moved to the head of the log.

// ToMove returns copies that the host should read and append to the media log again. It reports each
// with Moved or Unreadable, or drops it, before it asks again.
func (s *Store) ToMove(now timeline.Instant) (batch []Held) {
	s.clock.Advance(now)
	if !s.self.Started() {
		return nil
	}
	number, found := s.book.Media.ToEmpty(s.book.Room, s.clock.Now.Mono-policy.Outstay(s.cluster.Retention))
	if !found {
		return nil
	}
	bytes := 0
	for _, p := range s.book.Media.Slots(number) {
		for _, c := range p.Track.CopiesOf(p.Slot) {
			isHere := !c.IsGap() && c.At.First <= number && number <= c.At.File
			if isHere && bytes < policy.MoveBytes && len(batch) < policy.MoveCopies && !slices.Contains(batch, held(p.Track, p.Slot, c)) {
				batch, bytes = append(batch, held(p.Track, p.Slot, c)), bytes+int(c.Size)
			}
		}
	}
	if len(batch) == 0 {
		s.book.Media.Fix(number) // all that is left is suspect
	}
	return batch
}

// Moved says that the bytes of a copy from ToMove are durable at another place too.
func (s *Store) Moved(h Held, to Location, now timeline.Instant) {
	s.clock.Advance(now)
	t, n := h.track, h.Slot
	if !t.HasCopy(n, h.Copy) {
		return
	}
	_, isLate := t.LateCopy(n)
	if isLate {
		place{s.trackFor(t), n}.carryOut(s.book.LateCopies.Moved(t.LateKey(n), to))
	} else {
		t.Relocate(n, h.Copy, to)
	}
	t.Retain(n, Copy{Value: h.Value, At: to})
	s.book.Media.Pack(to, h.Size)
	s.book.Free(h.Copy)
	s.disk.shedding.moved++
}
