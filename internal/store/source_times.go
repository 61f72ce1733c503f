package store

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// SourceTimes returns, for each channel that the store votes on, how far its time is ahead of this host's clock.
func (s *Store) SourceTimes(now timeline.Instant) map[string]time.Duration {
	all := map[string]time.Duration{}
	for _, ch := range s.channelList {
		if ahead, known := ch.sourceAhead(now); known {
			all[ch.Cfg.Name] = ahead
		}
	}
	return all
}

// SourceOffset returns the source's time less this host's, as the store last knew it. That outlasts a restart.
func (s *Store) SourceOffset(cfg *config.Channel) time.Duration {
	ch, err := s.channelOf(cfg)
	if err != nil {
		return 0
	}
	return ch.Source.Offset
}

// sourceAhead is SourceTimes for one channel. A source that has gone back is at the last decided slot until it passes that.
// Nothing is known while the encoder is catching up.
func (ch *channel) sourceAhead(now timeline.Instant) (ahead time.Duration, known bool) {
	if !ch.Active() || !ch.IsMember() || !ch.voters.OnLastSet() || ch.supply.IsCatchingUp() {
		return 0, false
	}
	at := ch.Source.Now(now)
	if top := ch.AiredBelow(); top > ch.Cfg.First {
		at = max(at, ch.Cfg.Segment.Times(top))
	}
	ahead = at - now.Wall.Sub(ch.Cfg.Epoch)
	// Only a feed's time can be further off, since it runs on through a correction of the hosts'. Otherwise this host's clock is wrong.
	return ahead, ahead.Abs() <= ch.s.cluster.MaxSourceSkew || ch.Cfg.Feed != nil && ch.Source.Anchored()
}
