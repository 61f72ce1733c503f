package storenode

import (
	"slices"
	"time"

	"lockstep/internal/base/monitor"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/store"
)

// sampleAnchors gives the metrics of what the voters make of the channels' feeds.
func sampleAnchors(m monitor.Samples, channels []store.ChannelStatus, troubles monitor.Troubles) {
	var decisions, pinned float64
	var clockOff time.Duration
	for _, ch := range channels {
		f := ch.Feeds
		if f == nil || ch.Ended {
			continue
		}
		troubles.Note("on_backup", ch.Name, f.HasFailedOver())
		troubles.Note("no_backup", ch.Name, f.LacksBackup(f.Decided))
		troubles.Note("feed_differs", ch.Name, slices.ContainsFunc(f.Standings, func(in anchor.LocalInput) bool { return in.Differs }))
		decisions += float64(f.Decisions)
		pinned += monitor.One(f.Pinned != "")
		clockOff = max(clockOff, f.ClockOff.Abs())
	}
	m.Gauge("channels_on_backup", "Channels whose backup input is on air because the primary failed.", troubles.Count("on_backup"))
	m.Gauge("channels_without_backup", "Channels whose primary input reaches this site, and whose backup does not.", troubles.Count("no_backup"))
	m.Gauge("channels_pinned", "Channels whose input an operator has pinned.", pinned)
	m.Gauge("channels_feed_differs", "Channels whose feed at this site has other timestamps than at the others.", troubles.Count("feed_differs"))
	m.Gauge("feed_decisions", "Decisions on anchors, inputs and streams, summed over the channels that have not ended.", decisions)
	m.Gauge("clock_off_seconds", "Distance of this host's clock from two others that agree, if that is over 5 s.", clockOff.Seconds())
}
