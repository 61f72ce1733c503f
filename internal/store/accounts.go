package store

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

// Account says what a channel has aired from a slot on. It is empty for one that the store does not run.
func (s *Store) Account(name string, from timeline.Slot) presentation.Account {
	ch := s.channels[config.NameID(name)]
	if ch == nil || !ch.Active() || len(ch.voters.VoterSets()) == 0 {
		return presentation.Account{}
	}
	return ch.blackouts.Account(from, ch.voters.VoterSets().Last().Number, ch.IsMember() && ch.voters.Stays())
}
