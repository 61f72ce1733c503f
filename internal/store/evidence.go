package store

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/evidence"
	"lockstep/internal/store/health"
)

// NoteEvidence takes what this site's encoder says of a copy that is whole, though it may not be on disk yet, or be needed.
func (s *Store) NoteEvidence(ref Ref, e outcome.Evidence, now timeline.Instant) {
	s.clock.Advance(now)
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return
	}
	news := t.ch.comparison.NoteOwn(t.Track, ref.Slot, e)
	if news {
		t.weighEvidence(ref.Slot)
	}
}

// hearHeld takes the evidence of copies that the site's encoder holds back. Each report repeats it.
func (ch *channel) hearHeld(all []wire.HeldEvidence) {
	for _, held := range all {
		t := ch.track(held.Track)
		isNew := t != nil && !ch.comparison.Own(t.Track, held.Slot).Stated()
		if isNew && ch.comparison.NoteOwn(t.Track, held.Slot, held.Evidence) {
			t.weighEvidence(held.Slot)
		}
	}
}

func (ch *channel) hearEvidence(p *health.Peer, m *wire.Evidence) {
	t := ch.track(m.Track)
	news := t != nil && ch.comparison.Hear(p, t.Track, m)
	if news {
		t.weighEvidence(m.Slot)
	}
}

// weighEvidence opens the slot if need be, so that every site's wait for more evidence begins at about the same time.
func (t *track) weighEvidence(n timeline.Slot) {
	sp := t.Undecided(n, t.ch.Horizon())
	if sp != nil {
		t.step(sp)
	}
	t.stepAwaitingTracks(n)
}

// stepAwaitingTracks steps the other tracks of slot n that wait for news of this one.
func (t *track) stepAwaitingTracks(n timeline.Slot) {
	for _, other := range t.ch.tracks {
		sp := other.Open().At(n)
		if other != t && sp != nil && sp.Val.AwaitsTracks() && t.ch.Active() {
			other.step(sp)
		}
	}
}

// Spells returns what has come of a channel's evidence since the store started.
func (s *Store) Spells(cfg *config.Channel) []evidence.Spell {
	ch := s.channels[cfg.ID()]
	if ch == nil || ch.Cfg == nil {
		return nil
	}
	return ch.comparison.Spells()
}

// LateCancels returns a channel's breaks that are listed though they were cancelled.
func (s *Store) LateCancels(cfg *config.Channel) []cue.Break {
	ch := s.channels[cfg.ID()]
	if ch == nil || ch.Cfg == nil {
		return nil
	}
	return ch.cues.LateCancels()
}

// NoteFlaws gives the evidence against the copy that Complete is about to take. Other sites' copies then rank above it.
func (s *Store) NoteFlaws(ref Ref, flaws outcome.Flaws) {
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return
	}
	s.counters.Flawed++
	t.ch.comparison.NoteFlaws(t.Track, ref.Slot, flaws)
}
