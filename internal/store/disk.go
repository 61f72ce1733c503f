package store

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/catchup"
	"lockstep/internal/store/health"
	"lockstep/internal/store/late"
	"lockstep/internal/store/loans"
	"lockstep/internal/store/retention"
	"lockstep/internal/store/slots"
	"lockstep/internal/store/space"
)

// Package retention decides what the disk keeps. This file is the host's way to it, and carries out what it asks of the other parts.

// Room is how full the disk is.
type Room = space.Room

// DiskStatus says what the disk's troubles have cost.
type DiskStatus struct {
	retention.Status
	Suspects int  `json:"suspects,omitempty"` // copies that could not be read, and are not replaced yet
	Damaged  bool `json:"damaged,omitempty"`  // the votes log was, or is missing or old, and older media is kept until all is repaired
	// Missing names the stores out of reach with which this one decided slots that are not archived yet.
	Missing []string `json:"missing,omitempty"`
	// Late is the late copies of gaps that the archives do not have yet.
	Late LateCounts `json:"late,omitzero"`
}

// DiskStatus describes the store's side of its disk.
func (s *Store) DiskStatus() DiskStatus {
	status := DiskStatus{Status: s.disk.Status(), Missing: s.missingPartners(), Damaged: s.Damaged(), Late: s.book.LateCopies.Counts(s.clock.Running())}
	for _, c := range s.book.Suspects.All() {
		if !c.Stray() {
			status.Suspects++
		}
	}
	return status
}

// Holdings says how far each channel has come that the store has a membership on.
func (s *Store) Holdings() (all []config.Holding) {
	for _, ch := range s.channelList {
		if ch.Active() && ch.IsMember() {
			all = append(all, config.Holding{Channel: ch.Cfg.Name, Archived: ch.retention.DispensableBelow(), Decided: ch.Top()})
		}
	}
	return all
}

// SetRoom says how full the disk is. The host calls it before each Tick.
func (s *Store) SetRoom(room Room) {
	s.disk.SetRoom(room)
	s.scrub.BoundDamage()
}

// Closes reports whether an upload may use the last of the disk.
func (s *Store) Closes(ref Ref) bool {
	t, err := s.trackOf(ref.Channel, ref.Track)
	return err == nil && t.ch.retention.Closes(ref.Slot)
}

// CanWait reports whether an upload should leave a disk under pressure to earlier slots.
func (s *Store) CanWait(ref Ref) bool {
	t, err := s.trackOf(ref.Channel, ref.Track)
	return err == nil && t.ch.retention.CanWait(ref.Slot)
}

// ToMove returns copies that the host should read and append to the media log again. It reports each
// with Moved or Unreadable, or drops it, before it asks again.
func (s *Store) ToMove(now timeline.Instant) (batch []Held) {
	s.clock.Advance(now)
	for _, c := range s.disk.ToMove() {
		batch = append(batch, c.Track.Held(c.Slot, c.Copy))
	}
	return batch
}

// Moved says that the bytes of a copy from ToMove are durable at another place too.
func (s *Store) Moved(h Held, to Location, now timeline.Instant) {
	s.clock.Advance(now)
	t, n := h.Place().Track, h.Slot
	if !t.HasCopy(n, h.Copy) {
		return
	}
	_, isLate := t.LateCopy(n)
	if isLate {
		place{s.trackFor(t), n}.carryOut(s.book.LateCopies.Moved(t.LateKey(n), to))
	} else {
		t.Relocate(n, h.Copy, to)
	}
	s.disk.Moved(retention.Placed{Place: slots.Place{Track: t, Slot: n}, Copy: h.Copy}, to)
}

// Loan is a complete copy that is in memory alone.
type Loan = loans.Loan

// MayLend reports whether the host should gather an upload that the disk has refused, for Lend.
func (s *Store) MayLend(ref Ref) bool {
	t, err := s.trackOf(ref.Channel, ref.Track)
	return err == nil && s.loans.Wants(t.Track, ref.Slot)
}

// Lend takes such an upload, and reports whether its encoder should be told of the refusal. If not, call Complete with no Location.
func (s *Store) Lend(ref Ref, loan Loan, init []byte, now timeline.Instant) (refuse bool) {
	s.clock.Advance(now)
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return true
	}
	p := place{t, ref.Slot}
	loan.Place, loan.Value.Init = slots.Place{Track: t.Track, Slot: ref.Slot}, t.formats.KeepInit(init)
	if t.pace.Doubts(ref.Slot) {
		loan.Verdict = late.Doubted
	}
	if p.isGap() {
		if s.loans.Take(loan) {
			p.lendLate()
		}
		return p.resendsLate()
	}
	sp := t.Undecided(ref.Slot, t.ch.Horizon())
	if sp != nil && s.loans.Take(loan) {
		sp.Val.InMemory = true
		t.step(sp)
	}
	return true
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

func (s *Store) tickDisk() {
	s.loans.Sweep(s.clock.Now.Mono)
	if s.self.Started() {
		s.disk.Shed(s.history.Now.Boot)
	}
	if s.disk.TakeRefill() {
		s.eachTrack(func(t *track) { t.transfer.TakeStock() })
	}
	s.endDamage()
	inUse, due := s.disk.ToRelease()
	if due {
		s.env.Release(inUse)
	}
}

func (s *Store) followRetentions() {
	for _, ch := range s.channelList {
		ch.retention.Follow(ch.misfit)
	}
}

func (ch *channel) moveLowWatermark() {
	if ch.retention.Tend(ch.voters.End()) {
		ch.save()
	}
}

func (ch *channel) raiseLowWatermark(mark outcome.Bookmark) {
	if ch.retention.RaiseLowWatermark(mark) {
		ch.save()
	}
}

func (ch *channel) hearArchived(p *health.Peer, m *wire.Archived) {
	heard := ch.retention.HearArchived(p, m)
	if heard.Voided > 0 {
		ch.s.log.Warn("a region no longer has the archive that it had; what that one held does not count", "region", p.Place, "channels", heard.Voided)
	}
	if heard.Save {
		ch.save()
	}
}

// hearOfDisk takes another store's word on what it keeps.
func (ch *channel) hearOfDisk(p *health.Peer, message wire.Message) {
	switch m := message.(type) {
	case *wire.Leaving:
		t := ch.track(m.Track)
		if t != nil && ch.retention.HearLeaving(t.Track, p, m, ch.s.lostState) {
			t.transfer.QueueRepair(m.Slot)
		}
	case *wire.Staying:
		t := ch.track(m.Track)
		if t != nil {
			ch.retention.HearStaying(t.Track, p, m)
		}
	case *wire.Archived:
		ch.retention.HearPeer(m)
	}
}

// missingPartners returns the stores out of reach with which this one decided slots that are not archived yet.
func (s *Store) missingPartners() (names []string) {
	for _, ch := range s.channelList {
		for _, membership := range ch.Memberships {
			if !membership.Mine || max(membership.From, ch.retention.ArchivedBelow()) >= min(membership.To, ch.Top()) {
				continue
			}
			for _, p := range membership.Peers {
				if p != nil && !p.Live() && !slices.Contains(names, p.Name) {
					names = append(names, p.Name)
				}
			}
		}
	}
	return names
}
