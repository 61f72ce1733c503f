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
	s.advance(now)
	if !s.started() {
		return nil
	}
	number, found := s.files.media.ToEmpty(s.disk.room, s.now.Mono-policy.Outstay(s.cluster.Retention))
	if !found {
		return nil
	}
	bytes := 0
	for _, p := range s.files.media.Slots(number) {
		for _, c := range p.copies() {
			isHere := !c.IsGap() && c.At.First <= number && number <= c.At.File
			if isHere && bytes < policy.MoveBytes && len(batch) < policy.MoveCopies && !slices.Contains(batch, p.held(c)) {
				batch, bytes = append(batch, p.held(c)), bytes+int(c.Size)
			}
		}
	}
	if len(batch) == 0 {
		s.files.media.Fix(number) // all that is left is suspect
	}
	return batch
}

// Moved says that the bytes of a copy from ToMove are durable at another place too.
func (s *Store) Moved(h Held, to Location, now timeline.Instant) {
	s.advance(now)
	p := h.place
	if !p.holds(h.Copy) {
		return
	}
	if _, isLate := p.lateCopy(); isLate {
		p.carryOut(s.late.Moved(p.lateKey(), to))
	} else if r := p.t.open.At(p.slot); r != nil {
		r.Val.copies[slices.Index(r.Val.copies[:], h.Copy)].At = to
		p.t.saveRange(r)
	} else {
		moved := p.t.ledger.At(p.slot).Val
		moved.at = to
		p.t.put(p.slot, p.slot+1, moved)
	}
	p.t.retain(p.slot, Copy{h.Value, to})
	s.files.media.Pack(to, h.Size)
	s.free(h.Copy)
	s.disk.shedding.moved++
}
