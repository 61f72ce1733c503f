package store

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/catchup"
	"lockstep/internal/store/latecopy"
	"lockstep/internal/store/loans"
	"lockstep/internal/store/slots"
)

// An upload may stay in the host's memory and off the disk: as a reserve, which is probably not needed, or as a loan, for which there is no room.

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
	route, ok := t.ch.routes.RouteOf(t.Track, ref.Slot, 0)
	// A receiver writes its own copy in case the sender dies, unless it has no time for that.
	isSpare := route.Sender != s.site && (route.Receiver != s.site || t.ch.routes.StandingAside(ref.Slot).Has(s.site))
	return ok && isSpare && t.ch.Late(ref.Slot) < t.ch.Segment/2+t.ch.routes.SpareSlack()
}

// NeedOf says what to do with a reserve that is complete. Bytes with another checksum are other bytes, so it needs no digest.
func (s *Store) NeedOf(ref Ref, own outcome.Checksum, now timeline.Instant) Need {
	s.clock.Advance(now)
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return Needed
	}
	if e := t.Decided(ref.Slot); e != nil && e.Val.Checksum != own && !e.Val.IsMissing() {
		return Superseded
	} else if e == nil && t.ch.routes.GoesOnWithout(t.Track, ref.Slot) {
		return NotYet
	}
	return Needed
}

// MayLeaveUnread reports whether the host may leave the channel's uploads of slot n unread for the moment. It must call Begin for each,
// and ask again as more of one comes, and after each Tick once one has ended.
func (s *Store) MayLeaveUnread(cfg *config.Channel, n timeline.Slot, now timeline.Instant) bool {
	s.clock.Advance(now)
	ch, err := s.channelOf(cfg)
	return err == nil && ch.routes.MayLeaveUnread(n)
}

// DropUnread takes the place of Complete for such an upload, which is complete by its encoder's word. It reports whether
// other bytes have been decided, and so are durable at two sites. If not, it does nothing.
func (s *Store) DropUnread(ref Ref, now timeline.Instant) bool {
	s.clock.Advance(now)
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil || !t.Differs || !t.NoteUnread(ref.Slot) {
		return false
	}
	t.noteComplete(ref.Slot)
	return true
}

// Loan is a complete copy that is in memory alone.
type Loan = loans.Loan

// MayLend reports whether the host should gather an upload that the disk has refused, for Lend.
func (s *Store) MayLend(ref Ref) bool {
	t, err := s.trackOf(ref.Channel, ref.Track)
	return err == nil && s.loans.Wants(t.Track, ref.Slot)
}

// Lend takes such an upload, which its encoder must be refused all the same. It may return a refusal to take the place of the disk's.
func (s *Store) Lend(ref Ref, loan Loan, init []byte, now timeline.Instant) (refusal error) {
	s.clock.Advance(now)
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return nil
	}
	loan.Place, loan.Value.Init = slots.Place{Track: t.Track, Slot: ref.Slot}, t.formats.KeepInit(init)
	loan.Value = s.gate.Value(loan.Value)
	if t.IsGap(ref.Slot) {
		if s.loans.Take(loan) {
			t.lateCopies.Lend(ref.Slot)
		}
		if t.ch.EncoderResends() {
			return nil
		}
		return latecopy.ErrNotKept
	}
	sp := t.Undecided(ref.Slot, t.ch.Horizon())
	if sp != nil && s.loans.Take(loan) {
		sp.Val.InMemory = true
		t.step(sp)
	}
	return nil
}

// InheritLoans takes over from a store whose write has failed. An outside encoder would not send those copies again.
func (s *Store) InheritLoans(failed *Store, now timeline.Instant) {
	for _, was := range failed.channelList {
		// The disk may have an old offset, by which a loan would be too far ahead to take.
		if ch := s.channels[was.ID]; ch != nil && was.Source.Anchored() {
			ch.Source.Offset = was.Source.Offset
		}
	}
	for _, loan := range failed.loans.All() {
		t, n := loan.Track, loan.Slot
		init := t.Init(loan.Value.Init)
		if !t.Channel.Active() || init == nil {
			continue
		}
		_ = s.Lend(t.Ref(n), *loan, init, now) // its encoder has had its answer
		_, kept := s.Lent(t.Ref(n), loan.Value.Digest)
		if !kept && t.IsGap(n) && failed.book.LateCopies.Awaits(t.LateKey(n)) && !s.book.LateCopies.Knows(t.LateKey(n)) {
			s.book.LateCopies.NoteLost(s.clock.Running())
		}
	}
}

// Lent returns the bytes of a loan. Only another store may be given them.
func (s *Store) Lent(ref Ref, want outcome.Digest) (body []byte, found bool) {
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return nil, false
	}
	loan := s.loans.Of(t.Track, ref.Slot)
	if loan == nil || loan.Value.Digest != want {
		return nil, false
	}
	return loan.Body, true
}

// listLoans tells an encoder that is being refused which slots to send for lending.
func (t *track) listLoans(reply *wire.Reply) {
	pending, i := t.ch.supply.Report().Pending, int(t.Index)
	if i >= len(pending) || !t.ch.supply.Refusing() && t.ch.Room.Fullness == wire.Roomy {
		return
	}
	for _, run := range pending[i] {
		first, lent := t.ch.s.loans.Sort(t.Track, run.From, run.To, wire.MaxRows)
		for _, n := range first {
			reply.Urgent[i] = catchup.AppendSlot(reply.Urgent[i], n)
		}
		for _, n := range lent {
			reply.Later[i] = catchup.AppendSlot(reply.Later[i], n)
		}
	}
}
