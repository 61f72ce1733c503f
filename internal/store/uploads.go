package store

import (
	"errors"
	"fmt"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store/slots"
)

// Begin says that this site's encoder has started to upload a slot. If keep is false the bytes are
// not needed, but the upload is no mistake.
func (s *Store) Begin(ref Ref, now timeline.Instant) (keep bool, err error) {
	s.clock.Advance(now)
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return false, err
	}
	ch, n := t.ch, ref.Slot
	if ch.IsTiebreaker(s.site) {
		return false, ErrTiebreaker
	}
	earliest := ch.SlotAt(ch.HostNow()-s.cluster.MaxSourceSkew) - 1
	isOld, isExpired := n < min(earliest, ch.LiveFrom()), n < ch.ExpiredBelow()
	if isExpired {
		t.lateCopies.NotePace(n, isOld) // before any refusal, since slots that are no gaps show the pace too
	}
	fills := (isExpired || n < ch.LowWatermark.Below) && t.lateCopies.Takes(n)
	switch {
	case fills && ch.supply.EncoderReports(): // another encoder's upload also shows that it has input
		return t.lateCopies.Begin(n)
	case n > ch.latestUpload(), isOld && n < ch.LowWatermark.Below && !fills:
		return false, fmt.Errorf("%w: it is slot %d, and this site is at slot %d; timestamps count from the channel's epoch, %s",
			s.outOfTime(ch.Cfg, n, ch.latestUpload()), n, ch.Slot(), ch.Cfg.Epoch.UTC().Format(time.RFC3339Nano))
	case n >= ch.Cfg.End && ch.isEndOverdue():
		return false, ErrMayGoOn // it may have missed a file that puts the end off
	case n >= ch.Cfg.End:
		return false, nil
	case ch.MembershipAt(n).Inherited && (t.Decided(n) != nil || ch.voters.HoldsForVoter(n)):
		// The store that had the slot may be dead. This one lends the copy to its voters, or keeps it as a late one.
	case n >= ch.LowWatermark.Below && !ch.MembershipAt(n).Mine, t.showsTimeToAnother(n):
		ch.voters.AskForInherited(n)
		return false, fmt.Errorf("%w: send slot %d to %s", ErrNotMine, n, ch.voters.Recipient(n))
	}
	if !t.IsText() {
		ch.supply.NoteInput()
	}
	if n < ch.LowWatermark.Below && fills {
		return t.beginLate(n, isOld)
	}
	if n < ch.LowWatermark.Below {
		return false, nil // it is input all the same: the source may have jumped back so far
	}
	t.supply.NoteBegun(n)
	if !ch.Cfg.Trusts(s.site, n) || !ch.Cfg.Carries(ref.Track, n) {
		return false, nil
	}
	if !isExpired {
		t.lateCopies.NotePace(n, isOld)
	}
	if t.lateCopies.Takes(n) {
		return t.beginLate(n, isOld)
	}
	if e := t.Decided(n); e != nil {
		return t.wantsDecided(n, &e.Val), nil
	}
	if r := t.Peek(n); r != nil && r.Val.Own() == slots.OwnComplete {
		return false, nil
	}
	t.supply.WatchUpload(n)
	return true, nil
}

// outOfTime returns why slot n is refused for its time. It may be part of a backlog if the channel could ever have taken it.
func (s *Store) outOfTime(cfg *config.Channel, n, latest timeline.Slot) error {
	if n <= latest && n >= cfg.First-cfg.Segment.Into(s.cluster.MaxSourceSkew) {
		return ErrNotNeeded
	}
	return ErrOutOfTime
}

// isEndOverdue reports whether the channel's planned end has passed, and this store has yet to see it decided.
func (ch *channel) isEndOverdue() bool {
	last := ch.Cfg.End - 1
	return ch.voters.End() == 0 && ch.Late(last) > 0 && ch.MembershipAt(last).Mine
}

// wantsDecided reports whether an upload of the decided slot n is of use. It is to a store that lacks the chosen bytes and
// may have made the same, or while it is on time, to tell what the site's own encoder makes.
func (t *track) wantsDecided(n timeline.Slot, e *slots.Entry) bool {
	isOnTime := t.supply.Begun() == n
	mayMatch := !e.Held() && (!t.Differs || isOnTime)
	tells := e.Own() == slots.OwnAbsent && isOnTime
	return !e.IsGap() && (mayMatch || tells)
}

// showsTimeToAnother reports whether an outside encoder's slot n is from before a start at which another store votes. Nobody needs its
// bytes, but only such uploads tell that store that the source is late. Without them it would give the first slots up by its host's clock.
// A store that has taken that one's place hears them itself, since the other may be dead.
func (t *track) showsTimeToAnother(n timeline.Slot) bool {
	ch, first := t.ch, t.ch.MembershipAt(t.ch.Cfg.First)
	beforeStart := n < ch.Cfg.First && ch.LowWatermark.Below <= ch.Cfg.First
	isOutsideMedia := !ch.Cfg.IsCutByCluster() && !t.IsText()
	startsElsewhere := !first.Mine && !first.Inherited
	return beforeStart && isOutsideMedia && startsElsewhere
}

// Recipient returns the store of this site that should get an upload which Begin has refused with ErrNotMine.
func (s *Store) Recipient(ref Ref) string {
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return s.cluster.Tenures(s.site, ref.Channel).At(ref.Slot).Store
	}
	return t.ch.voters.Recipient(ref.Slot)
}

// latestUpload returns the last slot that an encoder may send by now.
func (ch *channel) latestUpload() timeline.Slot {
	return max(ch.SlotAt(ch.HostNow()+ch.s.cluster.MaxSourceSkew), ch.Slot()) + 1
}

// Progress says that an upload is still coming.
func (s *Store) Progress(ref Ref, now timeline.Instant) {
	s.clock.Advance(now)
	if t, err := s.trackOf(ref.Channel, ref.Track); err == nil && t.supply.Watches(ref.Slot) {
		t.supply.WatchUpload(ref.Slot)
	}
}

// Discount says that an upload which has begun is unlikely to give a copy, and is not to be waited for.
func (s *Store) Discount(ref Ref) {
	if t, err := s.trackOf(ref.Channel, ref.Track); err == nil && t.supply.Watches(ref.Slot) {
		t.supply.EndUpload(ref.Slot)
	}
}

// AwaitsUpload reports whether a slot is undecided, and this site's encoder has yet to complete it.
func (s *Store) AwaitsUpload(ref Ref) bool {
	t, err := s.trackOf(ref.Channel, ref.Track)
	isUndecided := err == nil && ref.Slot < t.ch.Cfg.End && t.Awaits(ref.Slot)
	return isUndecided && !t.Completed(ref.Slot)
}

// OutOfSight reports whether a slot is another store's or far ahead, so that AwaitsUpload says nothing of it.
func (s *Store) OutOfSight(ref Ref) bool {
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return errors.Is(err, ErrNotMine)
	}
	ch, n := t.ch, ref.Slot
	return n > ch.latestUpload() || n >= ch.LowWatermark.Below && !ch.MembershipAt(n).Mine
}

// Complete takes this site's copy of a slot, which must be durable, and the init segment that it decodes with.
func (s *Store) Complete(ref Ref, c Copy, init []byte, now timeline.Instant) error {
	s.clock.Advance(now)
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return err
	}
	if ref.Slot >= t.ch.Horizon() && ref.Slot < t.ch.Cfg.End {
		return fmt.Errorf("%w: it is slot %d, and this site is at slot %d until its feeder says otherwise", ErrOutOfTime, ref.Slot, t.ch.Slot())
	}
	c.Init = t.formats.KeepInit(init)
	c.Value = s.gate.Value(c.Value)
	if t.lateCopies.MayBeGap(ref.Slot) && !t.supply.Watches(ref.Slot) { // nothing has waited for it
		t.lateCopies.Keep(ref.Slot, c, true)
		return nil
	}
	if t.ch.cues.MissesSplice(t.Track, ref.Slot, c.Keyframes, init) {
		t.ch.comparison.AddFlaws(t.Track, ref.Slot, outcome.MissedSplice)
	}
	t.noteComplete(ref.Slot)
	t.keep(ref.Slot, c, true)
	return nil
}

func (t *track) noteComplete(n timeline.Slot) {
	t.ch.s.counters.Complete++
	t.ch.report.NoteCopied(n)
	t.supply.NoteDelivered(n)
}

// Short says that this site's encoder finished a slot, and that no usable copy came of it.
func (s *Store) Short(ref Ref, now timeline.Instant) {
	s.clock.Advance(now)
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return
	}
	s.counters.Short++
	t.supply.MarkIncomplete(ref.Slot)
	t.supply.EndUpload(ref.Slot)
	r := t.NoteShort(ref.Slot)
	if r != nil {
		t.step(r)
	}
}

// Refused says that the store could not keep an upload. That rules nothing out: the progress source may still owe the slot.
func (s *Store) Refused(ref Ref, now timeline.Instant) {
	s.clock.Advance(now)
	if t, err := s.trackOf(ref.Channel, ref.Track); err == nil {
		t.supply.EndUpload(ref.Slot)
		if ref.Slot >= t.ch.Slot()-t.ch.Window() && !s.IsGap(ref) {
			t.ch.supply.NoteRefused()
		}
	}
}

// MarkIncomplete says that an upload has skipped frames. Short follows when it is over.
func (s *Store) MarkIncomplete(ref Ref, now timeline.Instant) {
	s.clock.Advance(now)
	if t, err := s.trackOf(ref.Channel, ref.Track); err == nil {
		t.supply.MarkIncomplete(ref.Slot)
	}
}
