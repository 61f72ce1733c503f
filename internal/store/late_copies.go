package store

import (
	"fmt"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/late"
	"lockstep/internal/store/latecopy"
)

// ErrNoRoomForLate refuses a late copy, which may be sent again.
var ErrNoRoomForLate = latecopy.ErrNoRoom

// ErrNotKept is an ErrTooLate that says nothing of a request's later slots.
var ErrNotKept = latecopy.ErrNotKept

// LateCounts is how many late copies a store is working on.
type LateCounts = late.Counts

// IsGap reports whether a slot is a gap, or may be one that is forgotten, so that an upload of it is a late copy, which nothing waits for.
func (s *Store) IsGap(ref Ref) bool {
	t, err := s.trackOf(ref.Channel, ref.Track)
	return err == nil && t.lateCopies.MayBeGap(ref.Slot)
}

// LacksLateCopy reports whether a slot is a gap of which the store would keep a late copy, and has none.
func (s *Store) LacksLateCopy(ref Ref) bool {
	t, err := s.trackOf(ref.Channel, ref.Track)
	return err == nil && s.lateCopies.HasRoom() && t.lateCopies.Takes(ref.Slot) && t.ch.LateCopies.Lacks(t.LateKey(ref.Slot))
}

// LateRefusal returns an error if an upload is a late copy that may not go to the disk. It may still be lent.
func (s *Store) LateRefusal(ref Ref) error {
	if !s.lateCopies.HasRoom() && (ref.Channel.Archived || s.IsGap(ref)) {
		return ErrNoRoomForLate
	}
	return nil
}

// beginLate is the end of Begin for a late copy.
func (t *track) beginLate(n timeline.Slot, isOld bool) (keep bool, err error) {
	if isOld {
		t.ch.report.NoteOldUpload()
	}
	return t.lateCopies.Begin(n)
}

// BeginArchived is Begin for a channel that is archived. Any of its slots may be a gap, which only the archives can tell.
func (s *Store) BeginArchived(ref Ref, now timeline.Instant) (keep bool, err error) {
	s.clock.Advance(now)
	cfg, key := ref.Channel, late.Key{Channel: ref.Channel.ID(), Track: uint8(ref.Track), Slot: ref.Slot}
	switch {
	case ref.Slot < cfg.First || ref.Slot >= cfg.End:
		return false, fmt.Errorf("%w: it is slot %d, and the channel ran from slot %d to %d and is archived",
			s.outOfTime(cfg, ref.Slot, cfg.End+cfg.Segment.Into(s.cluster.MaxSourceSkew)), ref.Slot, cfg.First, cfg.End)
	case !cfg.Carries(ref.Track, ref.Slot) || !cfg.Trusts(s.site, ref.Slot):
		return false, nil
	case !s.book.LateCopies.HasRoom(key):
		return false, ErrNoRoomForLate
	}
	if err := s.checkArchived(cfg); err != nil {
		return false, err
	}
	return s.book.LateCopies.Lacks(key), nil
}

// checkArchived fails while the store has something else under an archived channel's name.
func (s *Store) checkArchived(cfg *config.Channel) error {
	if ch := s.channels[cfg.ID()]; ch != nil && (ch.Cfg != nil || ch.Fingerprint != 0 && ch.Fingerprint != cfg.Fingerprint()) {
		return fmt.Errorf("%w: this store has yet to let an earlier plan of channel %s go", ErrNotMine, cfg.Name)
	}
	return nil
}

// CompleteArchived is Complete for such a channel. The store then has it as one that has left its share, until the archives have the copy.
func (s *Store) CompleteArchived(ref Ref, c Copy, init []byte, flaws outcome.Flaws, now timeline.Instant) error {
	s.clock.Advance(now)
	if err := s.checkArchived(ref.Channel); err != nil {
		return err
	}
	t := s.trackForLate(wire.Topic{ID: ref.Channel.ID(), Fingerprint: ref.Channel.Fingerprint()}, ref.Track)
	c.Init = outcome.DigestOf(init)
	c.Value = s.gate.Value(c.Value)
	t.KeepNamed(c.Init, init)
	t.lateCopies.KeepArchived(ref.Channel, ref.Slot, c, flaws != 0)
	return nil
}

// trackForLate returns a late copy's track. A channel that the store lacks is added as one that has left its share.
func (s *Store) trackForLate(topic wire.Topic, track int) *track {
	ch := s.channel(topic.ID)
	if ch.Fingerprint == 0 {
		ch.Fingerprint = topic.Fingerprint
		ch.retention.Follow(false)
		ch.save()
	}
	ch.grow(track + 1)
	return ch.tracks[track]
}

// LateChannels returns the channels that have a late copy for which a region's archive has not answered.
func (s *Store) LateChannels(region string, archive uint64) []wire.LateChannel {
	return s.lateCopies.Due(late.Archive{Region: region, ID: archive})
}

// LateCopies takes a region's report on a channel, and returns the next late copies for which it has not answered.
func (s *Store) LateCopies(channel, region string, r wire.LateReport, now timeline.Instant) []wire.LateCopy {
	s.clock.Advance(now)
	ch := s.channels[config.NameID(channel)]
	if ch == nil || r.Archive == 0 {
		return nil
	}
	return ch.lateCopies.HearReport(region, r)
}

// LateMedia is a late copy, as an archive fetches it.
type LateMedia struct {
	Held        // where it lies, unless it is lent
	Lent        []byte
	InitSegment []byte
}

// LateMedia finds a late copy, whether or not the store's plan has its channel.
func (s *Store) LateMedia(channel string, track uint8, n timeline.Slot, want outcome.Digest) (media LateMedia, found bool) {
	return s.LateMediaByID(config.NameID(channel), track, n, want)
}

// LateMediaByID is LateMedia for a peer, which names a channel by its id.
func (s *Store) LateMediaByID(channel uint64, track uint8, n timeline.Slot, want outcome.Digest) (media LateMedia, found bool) {
	ch := s.channels[channel]
	if ch == nil || ch.track(track) == nil {
		return media, false
	}
	t := ch.track(track)
	c, found := t.LateCopy(n)
	if loan := s.loans.Of(t.Track, n); !found && loan != nil && t.IsGap(n) {
		c, media.Lent, found = Copy{Value: loan.Value}, loan.Body, true
	}
	media.Held, media.InitSegment = t.Held(n, c), t.Init(c.Init)
	return media, found && c.Digest == want && media.InitSegment != nil
}
