package store

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/holdings"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/medialog"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
	"lockstep/internal/store/space"
)

// Package retention decides what the disk keeps. This file is the host's way to it, and carries out what it asks of the other parts.

// Room is how full the disk is.
type Room = space.Room

// SetRoom says how full the disk is. The host calls it before each Tick.
func (s *Store) SetRoom(room Room) {
	if s.self.CannotWrite {
		room.Fullness = wire.Shut
	}
	s.disk.SetRoom(room)
	s.scrub.BoundDamage()
}

// PurposeOf returns how much of the room of a disk under pressure an upload may use.
func (s *Store) PurposeOf(ref Ref) medialog.Purpose {
	switch {
	case s.CanWait(ref):
		return medialog.Backlog
	case s.isBlocked(ref):
		return medialog.Blocked
	case s.Closes(ref):
		return medialog.Closing
	}
	return medialog.Ingest
}

// ReservedRoom returns the room that the media log must keep from medialog.Blocked copies.
func (s *Store) ReservedRoom() int64 { return s.disk.Reserve() }

func (s *Store) isBlocked(ref Ref) bool {
	t, err := s.trackOf(ref.Channel, ref.Track)
	return err == nil && !t.IsGap(ref.Slot) && t.ch.retention.IsBlocked(ref.Slot) // a late copy is archived by itself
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
func (s *Store) ToMove(now timeline.Instant) []Held {
	s.clock.Advance(now)
	return s.disk.ToMove()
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
		s.trackFor(t).lateCopies.Moved(n, to)
	} else {
		t.Relocate(n, h.Copy, to)
	}
	s.disk.Moved(h, to)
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

func (ch *channel) moveLowWatermark() {
	if ch.retention.Tend(ch.voters.End()) {
		ch.save()
	}
}

// noteUnknown has each track remember whether it lacks an outcome of some slots that are archived, since those may be gaps.
func (ch *channel) noteUnknown(from, to timeline.Slot) {
	if ch.Cfg != nil && ch.s.gate.Writes(outcome.Accounted) {
		for _, t := range ch.Tracks {
			t.NoteUnknown(from, to)
		}
	}
}

// hearOldGaps takes what a peer knows of the slots that its low watermark has passed, and how far it does not know them.
func (t *track) hearOldGaps(m *wire.OldGaps) {
	t.NoteOldGaps(m.Slots)
	if ch := t.ch; ch.Cfg != nil && ch.s.gate.Writes(outcome.Accounted) {
		t.NoteUnknown(ch.LowWatermark.Below, m.UnknownBelow)
	}
}

// hearLowWatermark takes a peer's. Each copy that it passes takes memory again, as a late copy or until the archives have vouched
// for its slot. So channels with a folded backlog take turns. The peer says it again whenever it is asked about those slots.
func (ch *channel) hearLowWatermark(mark outcome.Bookmark) {
	isCrowded := len(ch.Suspects.All())+ch.LateCopies.Len() >= policy.MaxSetAside
	isLong := slices.ContainsFunc(ch.Tracks, func(t *slots.Track) bool { return t.IsFoldedBelow(mark.Below) })
	if !isCrowded || !isLong {
		ch.raiseLowWatermark(mark)
	}
}

func (ch *channel) raiseLowWatermark(mark outcome.Bookmark) {
	for _, t := range ch.tracks {
		t.lateCopies.KeepPassed(mark.Below)
	}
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

// Holdings returns what the store may not free of a channel, whether or not it still votes on that.
func (s *Store) Holdings(channel string, now timeline.Instant) holdings.Statement {
	s.clock.Advance(now)
	ch := s.channels[config.NameID(channel)]
	if ch == nil || ch.Cfg == nil {
		return holdings.Statement{}
	}
	return ch.retention.Statement(ch.voters.End())
}

// Forsake gives up the copies of a takedown, and keeps their outcomes. It returns how many media files may still have any takedown's bytes.
func (s *Store) Forsake(takedown config.Takedown, now timeline.Instant) (left int, known bool) {
	s.clock.Advance(now)
	ch := s.channels[config.NameID(takedown.Channel)]
	if ch == nil || ch.Cfg == nil || !s.self.Started() {
		return 0, false
	}
	from, to := takedown.Slots(ch.Cfg)
	ch.lateCopies.TakeDown(from, to)
	return ch.retention.TakeDown(from, to), true
}

// Damaged reports whether the store still keeps the media files that its lost records may have named, and any damaged files of its votes log.
func (s *Store) Damaged() bool { return s.scrub.Damaged() }

func (s *Store) endDamage() {
	isAdmitted := s.self.Started() && !s.lostState
	if s.Damaged() && isAdmitted && !slices.ContainsFunc(s.channelList, (*channel).incomplete) {
		s.scrub.EndDamage()
		s.log.Info("all that its lost records may have named is repaired")
	}
}

// incomplete reports whether the store lacks an outcome or a copy from before its start.
func (ch *channel) incomplete() bool {
	if !ch.Active() {
		return false
	}
	end := min(ch.SlotAt(ch.Now()-ch.Clock.Since(ch.Clock.StartedAt))+1, ch.Cfg.End)
	for _, membership := range ch.Memberships {
		from, to := max(membership.From, ch.LowWatermark.Below), min(membership.To, end)
		if membership.Mine && ch.LacksOutcome(from, to) {
			return true
		}
	}
	return ch.transfer.Unrepaired() > 0
}
