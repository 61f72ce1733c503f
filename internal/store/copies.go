package store

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/span"
	"lockstep/internal/timeline"
)

// Begin says that this site's encoder has started to upload a slot. If keep is false the bytes are
// not needed, but the upload is no mistake and still tells the time.
func (s *Store) Begin(ref Ref, now timeline.Instant) (keep bool, err error) {
	s.advance(now)
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return false, err
	}
	ch, n := t.ch, ref.Slot
	host := now.Wall.Sub(ch.cfg.Epoch)
	earliest, latest := ch.slotAt(host-s.cluster.MaxSourceSkew)-1, ch.slotAt(host+s.cluster.MaxSourceSkew)+1
	switch {
	case n > max(latest, ch.slot()+1), n < min(earliest, ch.floor.Below, ch.liveFrom()):
		return false, fmt.Errorf("%w: it is slot %d, and this site is at slot %d; timestamps count from the channel's epoch, %s",
			ErrOutOfTime, n, ch.slot(), ch.cfg.Epoch.UTC().Format(time.RFC3339))
	case n < ch.floor.Below || n >= ch.cfg.End:
		return false, nil
	case !ch.seatAt(n).mine:
		return false, fmt.Errorf("%w: send slot %d to %s", ErrNotMine, n, s.cluster.Tenures(s.site, ch.cfg).At(n).Store)
	case !t.inits.usable():
		return false, ErrWrongInit
	case !ch.cfg.Trusts(s.site, n):
		return false, nil
	}
	t.noteUpload(n)
	if e := t.ledger.At(n); e != nil {
		// The bytes are of use only to a store that lacks them, or to tell what its own encoder made.
		return !e.Val.IsGap() && (!e.Val.held || e.Val.own == ownAbsent), nil
	}
	if r := t.open.At(n); r != nil && r.Val.own == ownComplete {
		return false, nil
	}
	*t.upload(n) = upload{n, s.now.Mono}
	return true, nil
}

// Progress says that an upload has reached the frame at mediaTime after the epoch.
func (s *Store) Progress(ref Ref, mediaTime time.Duration, now timeline.Instant) {
	s.advance(now)
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return
	}
	if upload := t.upload(ref.Slot); upload.slot == ref.Slot {
		upload.at = s.now.Mono
	}
	if newest := &t.ch.newest; mediaTime > newest.time && !t.isRetry(ref.Slot) {
		*newest = frame{time: mediaTime, at: s.now}
	}
}

// Complete takes this site's copy of a slot, which must be durable, and the init segment that it was
// read with: the encoder may have sent another since.
func (s *Store) Complete(ref Ref, c Copy, init []byte, now timeline.Instant) error {
	s.advance(now)
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return err
	}
	t.ch.followSource() // the copy's own frames may bring its slot within the horizon
	switch {
	case t.inits.decided == nil:
		t.turnAway(ref.Slot)
		return ErrInitPending
	case !bytes.Equal(init, t.inits.decided):
		return ErrWrongInit
	case ref.Slot >= t.ch.horizon() && ref.Slot < t.ch.cfg.End:
		return fmt.Errorf("%w: it is slot %d, and this site is at slot %d until more uploads bear that out", ErrOutOfTime, ref.Slot, t.ch.slot())
	}
	s.counters.Complete++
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
	*t.upload(ref.Slot) = upload{}
	if ch := t.ch; ch.slotAt(ch.newest.time) == ref.Slot {
		ch.newest.short = true
	}
	if e := t.ledger.At(ref.Slot); e != nil && e.To == e.From+1 && e.Val.own == ownAbsent {
		e.Val.own = ownShort
	} else if r := t.undecided(ref.Slot, t.ch.horizon()); r != nil {
		r.Val.own = max(r.Val.own, ownShort)
		t.step(r)
	}
}

// Refused is Short for an upload that the store could not keep, and that the encoder may send again.
func (s *Store) Refused(ref Ref, now timeline.Instant) {
	s.Short(ref, now)
	if t, err := s.trackOf(ref.Channel, ref.Track); err == nil {
		t.turnAway(ref.Slot)
	}
}

// Lookup finds a copy by its digest. With a zero digest it finds the decided copy, or while this
// store knows of no decision, the one that it voted for or else the first.
func (s *Store) Lookup(ref Ref, want outcome.Digest) (Copy, bool) {
	t, _ := s.trackOf(ref.Channel, ref.Track)
	if t == nil || ref.Slot < 0 {
		return Copy{}, false
	}
	var copies [outcome.Sites]Copy
	if e := t.ledger.At(ref.Slot); e != nil && e.Val.held {
		copies[0] = Copy{e.Val.Value, e.Val.at}
	} else if r := t.open.At(ref.Slot); r != nil {
		if copies = r.Val.copies; want == (outcome.Digest{}) {
			want = r.Val.Mine().Vote.Digest // a peer may have announced it already
		}
	}
	for _, c := range copies {
		if !c.IsGap() && (want == outcome.Digest{} || want == c.Digest) {
			return c, true
		}
	}
	return Copy{}, false
}

// Corrupt drops a copy that failed its check, so that it is fetched again.
func (s *Store) Corrupt(ref Ref, c Copy, now timeline.Instant) {
	s.advance(now)
	t, _ := s.trackOf(ref.Channel, ref.Track)
	if found, ok := s.Lookup(ref, c.Digest); !ok || found != c {
		return
	}
	s.counters.Corrupt++
	s.scrub.alarm(s.now.Mono)
	s.free(c.At)
	if r := t.open.At(ref.Slot); r != nil {
		_ = slices.DeleteFunc(r.Val.copies[:], func(held Copy) bool { return held == c }) // shifts and clears in place
		r.Val.own = ownShort
		t.saveRun(r)
		return
	}
	e := t.ledger.At(ref.Slot).Val
	e.held, e.at = false, Location{}
	t.put(ref.Slot, ref.Slot+1, e)
	t.queueRepair(ref.Slot)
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

// undecided returns the run of slot n alone, or nil from horizon on or if the store takes no part in deciding it.
func (t *track) undecided(n, horizon timeline.Slot) *span.Span[run] {
	if n >= horizon || !t.awaits(n) {
		return nil
	}
	return t.runAt(n, n+1)
}

// awaits reports whether slot n is this store's, and it has still to learn the outcome.
func (t *track) awaits(n timeline.Slot) bool {
	return n >= t.ch.floor.Below && t.ch.seatAt(n).mine && t.ledger.At(n) == nil
}

// keep records a durable copy if it is, or may become, the chosen one.
func (t *track) keep(n timeline.Slot, c Copy, isOwn bool) {
	s := t.ch.s
	if sp := t.ledger.At(n); sp != nil {
		if isOwn && sp.To == sp.From+1 {
			sp.Val.own = max(sp.Val.own, ownComplete)
			if sp.Val.Value == c.Value {
				sp.Val.own = ownChosen
			}
		}
		if e := sp.Val; e.Value == c.Value && !e.held {
			t.hold(n, &e, c.At)
			s.files.countMedia(c.At, 1)
			t.put(n, n+1, e)
		}
		return
	}
	sp := t.undecided(n, t.mediaEnd(t.ch.horizon()))
	if sp == nil {
		return
	}
	r := &sp.Val
	if isOwn {
		r.own, r.ownValue = ownComplete, c.Value
	}
	if !slices.ContainsFunc(r.copies[:], func(held Copy) bool { return held.Value == c.Value }) {
		s.files.countMedia(c.At, 1)
		if displaced := r.add(c); !displaced.IsGap() {
			s.free(displaced.At)
		}
		t.saveRun(sp)
	}
	t.step(sp)
}

// add takes a copy. With no room, it displaces one that the site has neither offered nor voted for.
func (r *run) add(c Copy) (displaced Copy) {
	i := slices.IndexFunc(r.copies[:], Copy.IsGap)
	if i < 0 {
		i = 1 + slices.IndexFunc(r.copies[1:], func(held Copy) bool { return held.Value != r.Mine().Vote.Value })
	}
	displaced, r.copies[i] = r.copies[i], c
	return displaced
}
