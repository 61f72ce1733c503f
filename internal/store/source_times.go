package store

import (
	"time"

	"lockstep/internal/media/timeline"
)

// SourceTimes returns, for each channel that the store votes on, how far its time is ahead of this host's clock. A source that has
// gone back is at the last decided slot until it passes that. A channel is left out while its encoder is catching up.
func (s *Store) SourceTimes(now timeline.Instant) map[string]time.Duration {
	all := map[string]time.Duration{}
	for _, ch := range s.channelList {
		if !ch.Active() || !ch.IsMember() || !ch.voters.OnLastSet() {
			continue
		}
		if ch.supply.IsCatchingUp() {
			continue
		}
		at := ch.Source.Now(now)
		if top := ch.DecidedBelow(); top > ch.Cfg.First {
			at = max(at, ch.Cfg.Segment.Times(top))
		}
		if ahead := at - now.Wall.Sub(ch.Cfg.Epoch); ahead.Abs() <= s.cluster.MaxSourceSkew { // or else this host's clock is wrong
			all[ch.Cfg.Name] = ahead
		}
	}
	return all
}
