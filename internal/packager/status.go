package packager

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// Status describes the packager, its stores as it sees them, and the live edge of each channel whose owner it is.
func (p *Packager) Status(now timeline.Instant) Status {
	p.advance(now)
	status := Status{Name: p.name, Region: p.region.Name, Questions: p.questions, GapSlots: p.gapSlots}
	for _, s := range p.linked {
		if s.isStore {
			status.Stores = append(status.Stores, StoreStatus{s.name, p.cluster.Sites[s.site].Name, p.live(s), s.roundTrip})
		}
	}
	for _, ch := range p.channelList {
		if ch.visit == nil || ch.view.Halted {
			status.Channels = append(status.Channels, ch.status())
			continue
		}
		if status.Visiting++; ch.visit.direct {
			status.Bypassing++
		}
	}
	return status
}

func (ch *channel) status() ChannelStatus {
	p, v := ch.p, &ch.view
	status := ChannelStatus{
		Name: ch.cfg.Name, Listed: len(v.Rows) > 0, Ended: v.Edge+1 >= ch.cfg.End || v.Expired, Edge: v.Edge,
		Still: p.since(ch.listedAt.Mono), Halted: v.Halted,
	}
	if status.Listed {
		status.Lag = ch.listedAt.Wall.Sub(ch.cfg.Start(v.Edge + 1))
		status.Content = ch.content(v.Rows[len(v.Rows)-1])
	} else {
		status.Still = max(0, min(status.Still, p.now.Wall.Sub(ch.cfg.Start(ch.cfg.First+1))))
	}
	// To read every row of every channel would hold the lock for milliseconds.
	for _, row := range v.Rows {
		if row.From < ch.trouble.gapsBelow && row.HasGap() {
			status.Gaps++
		}
	}
	for _, row := range slices.Backward(v.Rows) {
		if slices.ContainsFunc(row.Tracks, func(c outcome.Choice) bool { return !c.IsGap() }) {
			break
		}
		status.Blank++
	}
	status.Protected = ch.cfg.Protected()
	if status.Protected && status.Listed {
		status.RecordDigest = v.Rows[len(v.Rows)-1].Record()
		status.Record = v.Inits[outcome.InitName{Track: ch.cfg.Lead(), Digest: status.RecordDigest}]
	}
	status.Mismatched = ch.mismatched.Recent(p.now.Mono)
	return status
}
