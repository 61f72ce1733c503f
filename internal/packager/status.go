package packager

import (
	"lockstep/internal/timeline"
)

// Status describes the packager, the stores as it sees them, and each channel's live edge.
func (p *Packager) Status(now timeline.Instant) Status {
	p.advance(now)
	status := Status{Name: p.name, Questions: p.questions}
	for _, node := range p.cluster.Packagers() {
		if node.Name == p.name {
			status.Region = node.Region
		}
	}
	for _, s := range p.storeList {
		status.Stores = append(status.Stores, StoreStatus{s.name, p.cluster.Sites[s.site].Name, p.live(s), s.roundTrip})
	}
	for _, ch := range p.channelList {
		status.Channels = append(status.Channels, ch.status())
	}
	return status
}

func (ch *channel) status() ChannelStatus {
	p, v := ch.p, &ch.view
	status := ChannelStatus{
		Name: ch.cfg.Name, Listed: len(v.Rows) > 0, Ended: v.Edge+1 >= ch.cfg.End, Edge: v.Edge,
		Still: p.since(ch.listedAt.Mono), Halted: v.Halted,
	}
	if status.Listed {
		status.Lag = ch.listedAt.Wall.Sub(ch.cfg.Start(v.Edge + 1))
	} else {
		status.Still = max(0, min(status.Still, p.now.Wall.Sub(ch.cfg.Start(ch.cfg.First+1))))
	}
	for _, row := range v.Rows {
		if row.HasGap() {
			status.Gaps++
		}
	}
	status.Mismatched = ch.mismatched.Recent(p.now.Mono)
	return status
}
