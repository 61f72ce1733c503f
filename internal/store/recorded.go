package store

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

// Recorded is how far the archives hold a channel, as an operator has found out for a recovery.
type Recorded struct {
	Channel string        `json:"channel"`
	Below   timeline.Slot `json:"below"`
	End     timeline.Slot `json:"end"` // config.Forever unless an archive has its decided end
	// Partial says that a packager or archive could not be asked, and has not been given up.
	Partial bool `json:"partial,omitempty"`
}

// Recall adds the archives' word to a recovery, so that nothing which they hold is decided again even
// if no store or packager remembers it.
func (s *Store) Recall(all []Recorded) {
	for _, r := range all {
		ch := s.channels[config.NameID(r.Channel)]
		if ch == nil || !ch.Active() {
			continue
		}
		if s.recovery.running {
			s.recovery.partial[ch.ID] = r.Partial
		}
		if r.Below > max(ch.recalled.Below, ch.Cfg.First) {
			ch.recalled = outcome.Bookmark{Below: r.Below, PeriodStart: r.Below, Unfed: ch.startingFrom(r.Below)}
		}
		if r.End > ch.Cfg.First && r.End != config.Forever {
			ch.applyVoters(ch.voters.LearnEnd(r.End))
		}
	}
}

// ArchivedRecord is the presentation record that a channel's last archived slot names.
type ArchivedRecord struct {
	Channel string `json:"channel"`
	Record  []byte `json:"record"`
}

// RecallRecords merges the archives' records into the store's, so that gaps keep their tracks' formats even if no store
// or packager remembers an outcome. A record never goes out of date, so it is safe to take one at any time.
func (s *Store) RecallRecords(all []ArchivedRecord, now timeline.Instant) {
	s.clock.Advance(now)
	for _, r := range all {
		ch := s.channels[config.NameID(r.Channel)]
		if ch == nil || !ch.Active() || !presentation.Is(r.Record) {
			continue
		}
		ch.lead().formats.KeepInit(r.Record)
		if ch.IsMember() {
			s.OpenGate(outcome.Presented) // it was open when an outcome named the record
		}
	}
}

// startingFrom returns the tracks that cannot have had media below slot n. The first init segment of
// any other is for the archives to say.
func (ch *channel) startingFrom(n timeline.Slot) outcome.TrackSet {
	tracks := outcome.Outset(n).Unfed
	for i := range ch.Cfg.Tracks {
		if from, _ := ch.Cfg.Span(i); from < n {
			tracks &^= 1 << i
		}
	}
	return tracks
}
