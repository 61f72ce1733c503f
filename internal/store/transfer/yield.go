package transfer

import (
	"slices"

	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// headroom.go keeps background bytes out of live's way on a link. Small segments hardly load a link, but thousands of
// repairs a second take the processors, and the core's lock, at both of its ends.

// yieldsToLive reports whether a further repair must wait, because live slots need either store's time.
func (s *Scheduler) yieldsToLive(from *health.Peer) bool {
	return s.flows[policy.RepairFetch][from.Site].running >= policy.RepairsBesideLive && (s.deciding || from.BacklogTime > 0)
}

// isDeciding reports whether segments are about to end, or some that have just ended are undecided. The first
// channel's lull is left to repairs in any case, or channels that end at different times would keep them waiting for ever.
func (s *Scheduler) isDeciding() bool {
	channels := s.book.Channels()
	first := slices.IndexFunc(channels, (*slots.Channel).Active)
	if first < 0 {
		return false
	}
	cfg, now := channels[first].Cfg, channels[first].Now()
	return cfg.UntilLull(cfg.Epoch.Add(now)) > 0 && slices.ContainsFunc(channels, endsSlot)
}

func endsSlot(ch *slots.Channel) bool {
	if !ch.Active() {
		return false
	}
	n := ch.SlotAt(ch.Now()+policy.Chores) - 1
	return ch.Tracks[0].Awaits(n)
}
