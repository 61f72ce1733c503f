package store

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Begin says that this site's encoder has started to upload a slot. If keep is false the bytes are
// not needed, but the upload is no mistake.
func (s *Store) Begin(ref Ref, now timeline.Instant) (keep bool, err error) {
	s.advance(now)
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return false, err
	}
	ch, n := t.ch, ref.Slot
	earliest := ch.slotAt(ch.hostNow()-s.cluster.MaxSourceSkew) - 1
	switch {
	case n > ch.latestUpload(), n < min(earliest, ch.lowWatermark.Below, ch.liveFrom()):
		return false, fmt.Errorf("%w: it is slot %d, and this site is at slot %d; timestamps count from the channel's epoch, %s",
			ErrOutOfTime, n, ch.slot(), ch.cfg.Epoch.UTC().Format(time.RFC3339))
	case n >= ch.cfg.End && ch.ending.decided == 0 && ch.late(ch.cfg.End-1) > 0 && ch.membershipAt(ch.cfg.End-1).mine:
		return false, ErrMayGoOn // it may have missed a file that puts the end off
	case n >= ch.cfg.End:
		return false, nil
	case n >= ch.lowWatermark.Below && !ch.membershipAt(n).mine:
		return false, fmt.Errorf("%w: send slot %d to %s", ErrNotMine, n, s.cluster.Tenures(s.site, ch.cfg).At(n).Store)
	}
	if !t.isText() {
		ch.noteInput()
	}
	if n < ch.lowWatermark.Below {
		return false, nil // it is input all the same: the source may have jumped back so far
	}
	if n >= ch.slot()-2 && t.inStep(n) {
		t.begun = n // even a copy that is ruled out shows that the encoder will deliver the next
		t.noteSubtitles(n)
	}
	if !ch.cfg.Trusts(s.site, n) || !ch.cfg.Carries(ref.Track, n) {
		return false, nil
	}
	isOld := n < min(earliest, ch.liveFrom())
	if p := (place{t, n}); p.takesLate() {
		if isOld {
			ch.oldUploadAt = s.running()
		}
		return p.beginLate()
	}
	if e := t.ledger.At(n); e != nil {
		if e.Val.IsGap() && !t.isText() && isOld {
			return false, fmt.Errorf("%w: it is slot %d, and this site is at slot %d; timestamps may be at most %v behind the host's clock",
				ErrTooLate, n, ch.slot(), s.cluster.MaxSourceSkew)
		}
		// The bytes are of use only to a store that lacks the chosen ones and may have made the same, or
		// while they are on time, to tell what its own encoder makes.
		mayMatch, tells := !e.Val.held && (!t.differs || t.begun == n), e.Val.own == ownAbsent && t.begun == n
		return !e.Val.IsGap() && (mayMatch || tells), nil
	}
	if r := t.open.At(n); r != nil && r.Val.own == ownComplete {
		return false, nil
	}
	*t.upload(n) = upload{n, s.running()}
	return true, nil
}

// latestUpload returns the last slot that an encoder may send by now.
func (ch *channel) latestUpload() timeline.Slot {
	return max(ch.slotAt(ch.hostNow()+ch.s.cluster.MaxSourceSkew), ch.slot()) + 1
}

// Progress says that an upload is still coming.
func (s *Store) Progress(ref Ref, now timeline.Instant) {
	s.advance(now)
	if t, err := s.trackOf(ref.Channel, ref.Track); err == nil && t.upload(ref.Slot).slot == ref.Slot {
		t.upload(ref.Slot).at = s.running()
	}
}

// Discount says that an upload which has begun is unlikely to give a copy, and is not to be waited for.
func (s *Store) Discount(ref Ref) {
	if t, err := s.trackOf(ref.Channel, ref.Track); err == nil && t.upload(ref.Slot).slot == ref.Slot {
		*t.upload(ref.Slot) = upload{}
	}
}

// AwaitsUpload reports whether a slot is undecided, and this site's encoder has yet to complete it.
func (s *Store) AwaitsUpload(ref Ref) bool {
	t, err := s.trackOf(ref.Channel, ref.Track)
	return err == nil && ref.Slot < t.ch.cfg.End && t.awaits(ref.Slot) && !t.completed(ref.Slot)
}

// OutOfSight reports whether a slot is another store's or far ahead, so that AwaitsUpload says nothing of it.
func (s *Store) OutOfSight(ref Ref) bool {
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return errors.Is(err, ErrNotMine)
	}
	ch, n := t.ch, ref.Slot
	return n > ch.latestUpload() || n >= ch.lowWatermark.Below && !ch.membershipAt(n).mine
}

// Complete takes this site's copy of a slot, which must be durable, and the init segment that it decodes with.
func (s *Store) Complete(ref Ref, c Copy, init []byte, now timeline.Instant) error {
	s.advance(now)
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return err
	}
	if ref.Slot >= t.ch.horizon() && ref.Slot < t.ch.cfg.End {
		return fmt.Errorf("%w: it is slot %d, and this site is at slot %d until its feeder says otherwise", ErrOutOfTime, ref.Slot, t.ch.slot())
	}
	c.Init = t.keepInit(init)
	if p := (place{t, ref.Slot}); p.isGap() && t.upload(ref.Slot).slot != ref.Slot { // nothing has waited for it
		p.keepLate(c, true)
		return nil
	}
	s.counters.Complete++
	t.ch.noteCopied(ref.Slot)
	if *t.upload(ref.Slot) = (upload{}); ref.Slot >= t.delivered {
		t.delivered, t.deliveredAt = ref.Slot+1, s.running()
	}
	t.keep(ref.Slot, c, true)
	return nil
}

// Short says that this site's encoder finished a slot, and that no usable copy came of it.
func (s *Store) Short(ref Ref, now timeline.Instant) {
	s.advance(now)
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return
	}
	s.counters.Short++
	t.markIncomplete(ref.Slot)
	*t.upload(ref.Slot) = upload{}
	if e := t.ledger.At(ref.Slot); e != nil && e.To == e.From+1 && e.Val.own == ownAbsent {
		e.Val.own = ownShort
	} else if r := t.undecided(ref.Slot, t.ch.horizon()); r != nil {
		r.Val.own = max(r.Val.own, ownShort)
		t.saveRange(r) // the encoder will not say it again after a restart
		t.step(r)
	}
}

// Refused says that the store could not keep an upload. That rules nothing out: the progress source may still owe the slot.
func (s *Store) Refused(ref Ref, now timeline.Instant) {
	s.advance(now)
	if t, err := s.trackOf(ref.Channel, ref.Track); err == nil {
		*t.upload(ref.Slot) = upload{}
		if ref.Slot >= t.ch.slot()-t.ch.window() && !s.IsGap(ref) {
			t.ch.progressSource.refusedAt = s.now.Mono
		}
	}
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
	return s.strayOf(ref, want)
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
	if c, held := (place{t, ref.Slot}).lateCopy(); held {
		copies[0] = c
	} else if e := t.ledger.At(ref.Slot); e != nil && e.Val.held {
		copies[0] = Copy{e.Val.Value, e.Val.at}
	} else if r := t.open.At(ref.Slot); r != nil {
		copies, voted = r.Val.copies, r.Val.Mine().Vote.Digest
	}
	return copies, voted
}

func firstCopy(copies [outcome.Sites]Copy, matches func(Copy) bool) (Copy, bool) {
	for _, c := range copies {
		if !c.IsGap() && matches(c) {
			return c, true
		}
	}
	return Copy{}, false
}

// trackOf returns the track even with an error, if the channel is only halted.
func (s *Store) trackOf(cfg *config.Channel, i int) (*track, error) {
	switch ch := s.channels[cfg.ID()]; {
	case ch != nil && ch.misfit:
		return nil, fmt.Errorf("%w: %s", ErrHalted, misfitReason)
	case ch == nil || ch.cfg == nil || i >= len(ch.tracks):
		return nil, fmt.Errorf("%w: this store does not know channel %s yet", ErrNotMine, cfg.Name)
	case ch.halted != "":
		return ch.tracks[i], fmt.Errorf("%w: %s", ErrHalted, ch.halted)
	default:
		return ch.tracks[i], nil
	}
}

// undecided returns the range of slot n alone, or nil from horizon on or if the store takes no part in deciding it.
func (t *track) undecided(n, horizon timeline.Slot) *openSpan {
	if n >= horizon || !t.awaits(n) {
		return nil
	}
	return t.rangeAt(n, n+1)
}

// awaits reports whether slot n is this store's, and it has still to learn the outcome.
func (t *track) awaits(n timeline.Slot) bool {
	return n >= t.ch.lowWatermark.Below && t.ch.membershipAt(n).mine && t.ledger.At(n) == nil
}

// keep records a durable copy if it is, or may become, the chosen one.
func (t *track) keep(n timeline.Slot, c Copy, isOwn bool) {
	s := t.ch.s
	if p := (place{t, n}); p.isGap() {
		p.keepLate(c, isOwn)
	}
	if sp := t.ledger.At(n); sp != nil {
		if isOwn && sp.To == sp.From+1 {
			t.compare(c.Value, sp.Val.Value, sp.Val.own == ownChosen)
			sp.Val.own = max(sp.Val.own, ownComplete)
			if sp.Val.Value == c.Value {
				sp.Val.own = ownChosen
			}
		}
		if e := sp.Val; e.Value == c.Value && !e.held {
			t.hold(n, &e, c.At)
			t.retain(n, c)
			t.put(n, n+1, e)
		}
		return
	}
	if n < t.ch.lowWatermark.Below || n >= t.mediaEnd(t.ch.horizon()) || (place{t, n}).isGap() {
		return
	}
	sp := t.rangeAt(n, n+1) // in any membership, since the store may have lost its own while the copy came
	r := &sp.Val
	if isOwn {
		r.own, r.ownValue = ownComplete, c.Value
		for _, peer := range r.Others() {
			t.compare(c.Value, r.Records[peer].Offer.Value, r.Mine().Offered())
		}
	}
	if !slices.ContainsFunc(r.copies[:], func(held Copy) bool { return held.Value == c.Value }) {
		t.retain(n, c)
		if displaced := r.add(c); !displaced.IsGap() {
			s.free(displaced)
		}
		t.saveRange(sp)
	}
	t.step(sp)
}

// add takes a copy. With no room, it displaces one that the site has neither offered nor voted for.
func (r *openRange) add(c Copy) (displaced Copy) {
	i := slices.IndexFunc(r.copies[:], Copy.IsGap)
	if i < 0 {
		i = slices.IndexFunc(r.copies[:], func(held Copy) bool { return !r.Mine().Holds(held.Value) })
	}
	displaced, r.copies[i] = r.copies[i], c
	return displaced
}
