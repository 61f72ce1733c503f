package store

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/store/formats"
	"lockstep/internal/store/slots"
)

// MaxRuns is how many named runs of encoders a track remembers.
const MaxRuns = slots.MaxRuns

// PutInit keeps the init segment that this site's encoder sent last, as it was sent, and keeps the slice.
// Outcomes name its canonical form; see AnnounceInit.
func (s *Store) PutInit(cfg *config.Channel, track int, segment []byte, now timeline.Instant) error {
	s.clock.Advance(now)
	t, err := s.trackOf(cfg, track)
	if err != nil {
		return err
	}
	t.PutOwnInit(segment)
	return nil
}

// AnnounceInit gives peers and packagers the canonical form of this site's init segment, so that the
// first slot which names it waits for nothing.
func (s *Store) AnnounceInit(cfg *config.Channel, track int, segment []byte, now timeline.Instant) {
	s.clock.Advance(now)
	t, err := s.trackOf(cfg, track)
	if err != nil {
		return
	}
	t.formats.AnnounceInit(segment)
}

// RivalInits is the init segments that players would have to cross to reach this site's.
type RivalInits = formats.RivalInits

// RivalInits returns a track's.
func (s *Store) RivalInits(cfg *config.Channel, track int) (rivals RivalInits) {
	t, err := s.trackOf(cfg, track)
	if err != nil {
		return rivals
	}
	return t.formats.RivalInits()
}

// PublishedInit returns an init segment of the format that a slot's track is published in, or nil if it has had no media in
// the one that is declared for that slot.
func (s *Store) PublishedInit(ref Ref) []byte {
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return nil
	}
	return t.formats.PublishedInit(ref.Slot)
}

// OwnInit returns the init segment for uploads that name no run: the last that came with no name, or nil. One that the store
// only remembers may be from an old disk, and replaced since. So it is sure only once witnesses have had their say.
func (s *Store) OwnInit(cfg *config.Channel, track int) (segment []byte, sure bool) {
	t, err := s.trackOf(cfg, track)
	if err != nil {
		return nil, false
	}
	segment, fresh := t.OwnInit()
	return segment, fresh || s.self.WitnessesHeard()
}

// Init returns the init segment that an outcome names, or nil if this store does not have it.
func (s *Store) Init(cfg *config.Channel, track int, d outcome.Digest) []byte {
	if t, _ := s.trackOf(cfg, track); t != nil {
		return t.Init(d)
	}
	return nil
}

// OldestInit returns the digest of the init segment that the oldest outcome here names.
func (s *Store) OldestInit(cfg *config.Channel, track int) outcome.Digest {
	if t, _ := s.trackOf(cfg, track); t != nil {
		for i := range t.Ledger() {
			if e := &t.Ledger()[i].Val; !e.IsGap() {
				return e.Init
			}
		}
	}
	return outcome.Digest{}
}

// PutRunInit is PutInit for a run that has a name. It leaves every other run's init segment as it was.
func (s *Store) PutRunInit(ref Ref, run string, segment []byte, now timeline.Instant) error {
	s.clock.Advance(now)
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return err
	}
	if t.PutRunInit(run, segment) {
		t.ch.formats.MergeRecord(segment)
	}
	return nil
}

// RunInit is OwnInit for a run that has a name.
func (s *Store) RunInit(ref Ref, run string) (segment []byte, sure bool) {
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return nil, false
	}
	segment, fresh, known := t.RunInit(run)
	return segment, known && (fresh || s.self.WitnessesHeard())
}

// HasInitOf reports whether a run of this site's encoder has sent a track's init segment.
func (s *Store) HasInitOf(ref Ref, run string) bool {
	t, err := s.trackOf(ref.Channel, ref.Track)
	return err == nil && t.HasInitOf(run)
}

// KeyRequests returns the key sets that the host should fetch. It must answer each with PutKeys.
// wrappingID names its wrapping key. If it has none, that is 0 and trouble says why.
func (s *Store) KeyRequests(wrappingID uint64, trouble string) []presentation.KeyRequest {
	s.keys.WrappingID, s.keys.WrappingTrouble = wrappingID, trouble
	return s.keys.TakeRequests()
}

// PutKeys takes the set that was fetched for a request, or why there is none.
func (s *Store) PutKeys(r presentation.KeyRequest, set *presentation.KeySet, err error, now timeline.Instant) {
	s.clock.Advance(now)
	ch := s.channels[r.Channel.ID()]
	switch {
	case ch == nil || !ch.Active() || ch.Fingerprint != r.Channel.Fingerprint():
	case r.TimesOnly:
		ch.keys.Timed(r.From, set)
	default:
		ch.keys.Fetched(r.From, set, err)
	}
}

// BlackoutReports returns the blackouts that have begun here, and whose start the control log has yet to record.
func (s *Store) BlackoutReports() []presentation.BlackoutReport { return s.blackouts.All(s.cluster) }
