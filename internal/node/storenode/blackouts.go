package storenode

import (
	"lockstep/internal/base/monitor"
	plandraft "lockstep/internal/control/draft"
	"lockstep/internal/media/timeline"
)

func (n *node) sampleBlackouts(m monitor.Samples, troubles monitor.Troubles) {
	now := timeline.Now().Wall
	for _, ch := range n.config.Current().Channels {
		troubles.Note("blackout_late", ch.Name, len(plandraft.LateBlackouts(ch, now)) > 0)
	}
	m.Gauge("channels_blackout_late", "Channels that have lately shown the programme in a blackout.", troubles.Count("blackout_late"))
}
