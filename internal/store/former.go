package store

import (
	"slices"

	"lockstep/internal/plan/config"
	"lockstep/internal/store/slots"
)

// Releases returns the store's word on the channels of which its plan calls it a former holder, and of which it holds no undecided copy.
// Its decided copies are another matter; see Holdings.
func (s *Store) Releases() (all []config.Release) {
	if !s.self.Started() {
		return nil
	}
	for _, ch := range s.channelList {
		if !ch.Active() {
			continue
		}
		if f, isFormer := ch.Cfg.FormerHolder(s.name); isFormer && !ch.mayConfirm(f) && !ch.lendsAny(f) {
			all = append(all, f.Release(ch.Cfg.Name))
		}
	}
	return all
}

// StandsBy reports whether the store takes none of a channel's uploads that are due now. That holds from before its release.
func (s *Store) StandsBy(cfg *config.Channel) bool {
	ch := s.channels[cfg.ID()]
	return ch == nil || !ch.Active() || !ch.mayConfirm(config.Former{To: max(ch.Slot(), ch.Cfg.First) + 1})
}

// mayConfirm reports whether the store still takes uploads that are not overdue, by the plan or as a voter that knows of no successor.
func (ch *channel) mayConfirm(f config.Former) bool {
	from, to := max(ch.OverdueBelow(), ch.Cfg.First), min(f.To, ch.Cfg.End)
	return slices.ContainsFunc(ch.Memberships, func(m slots.Membership) bool { return m.Mine && max(m.From, from) < min(m.To, to) })
}

// lendsAny reports whether the store has, or is being sent, a copy of one of those slots whose outcome it does not know.
func (ch *channel) lendsAny(f config.Former) bool {
	return slices.ContainsFunc(ch.tracks, func(t *track) bool {
		hasCopy := func(sp *slots.Span) bool { return sp.Val.HasCopy() || sp.Val.InMemory }
		return t.supply.Uploading(f.From, f.To) || t.HasRange(f.From, f.To, hasCopy)
	})
}
