package transfer

import (
	"slices"

	"lockstep/internal/plan/config"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// headroom.go keeps background bytes out of live's way on a link. Small segments hardly load a link, but thousands of
// repairs a second take the processors, and the core's lock, at both of its ends.

// yieldsToLive reports whether a further repair must wait, because live slots need either store's time.
func (s *Scheduler) yieldsToLive(from *health.Peer) bool {
	running := s.flows[policy.RepairFetch][from.Site].running
	isBehind := from.BacklogTime > 0 || from.Aside.IsSet() || s.book.Self.Aside.IsSet()
	if s.deciding && s.inBurst == nil && !isBehind {
		return running >= policy.RepairsWithNoLull
	}
	return running >= policy.RepairsBesideLive && (s.deciding || isBehind)
}

// isDeciding reports whether segments are about to end, or some that have just ended are undecided. The burst's
// lull is left to repairs in any case, or channels that end at other times would keep them waiting for ever.
func (s *Scheduler) isDeciding() bool {
	if ch := s.inBurst; ch != nil && ch.Active() && ch.Cfg.UntilLull(ch.Cfg.Epoch.Add(ch.Now())) == 0 {
		return false
	}
	return slices.ContainsFunc(s.book.Channels(), endsSlot)
}

func (s *Scheduler) findBurst() *slots.Channel {
	var active []*config.Channel
	for _, ch := range s.book.Channels() {
		if ch.Active() {
			active = append(active, ch.Cfg)
		}
	}
	first := config.InBurst(active)
	for _, ch := range s.book.Channels() {
		if first != nil && ch.Cfg == first {
			return ch
		}
	}
	return nil
}

// endsInBurst reports whether a channel's slots end with most others'.
func (s *Scheduler) endsInBurst(ch *slots.Channel) bool {
	return s.inBurst != nil && s.inBurst.Active() && ch.Cfg.InStep(s.inBurst.Cfg)
}

func endsSlot(ch *slots.Channel) bool {
	if !ch.Active() {
		return false
	}
	n := ch.SlotAt(ch.Now()+policy.Chores) - 1
	return ch.Tracks[0].Awaits(n)
}
