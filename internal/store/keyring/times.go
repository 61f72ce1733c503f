package keyring

// This file finds the end of a CPIX file's last period, which has none until the file is replaced by one with more.

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/store/policy"
)

// timing orders sets by what they know of their end. Lowest is one whose Until an earlier release has dropped, then one with no end yet.
func (e entry) timing() timeline.Slot {
	switch e.Until {
	case 0:
		return -1
	case config.Forever:
		return 0
	}
	return e.Until
}

// askForTimes asks now and then about the first set that has no end and is not over.
func (ch *Channel) askForTimes() {
	if ch.Clock.Running() < ch.timesAt || ch.Slot() >= ch.Cfg.End {
		return
	}
	coming := ch.sets[ch.inForce(ch.present()):]
	i := slices.IndexFunc(coming, func(e entry) bool { return e.Until == config.Forever })
	if i >= 0 && ch.MembershipAt(ch.present()).Mine {
		ch.timesAt = ch.Clock.Running() + policy.KeyReread
		ch.host.requests = append(ch.host.requests, presentation.KeyRequest{Channel: ch.Cfg, From: coming[i].From, TimesOnly: true})
	}
}

// Timed takes the answer to that, which is nil if the source could not be read.
func (ch *Channel) Timed(from timeline.Slot, answer *presentation.KeySet) {
	i, found := ch.find(from)
	if found && answer != nil && ch.sets[i].Until == config.Forever && answer.Until > from && answer.Until != config.Forever {
		set := *ch.sets[i].KeySet
		set.Until = answer.Until
		ch.share(&set)
	}
}
