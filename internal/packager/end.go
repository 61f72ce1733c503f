package packager

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// End returns the slot at which the stores have decided that a channel ends, or config.Forever.
// The cluster file's `end` only proposes one, and never ends anything here.
func (p *Packager) End(cfg *config.Channel) timeline.Slot {
	if ch := p.channels[cfg.ID()]; ch != nil {
		return ch.cfg.End
	}
	return config.Forever
}

// EndOverdueAfter is how long a channel may stand still past its planned end before the archives are asked whether it has ended.
// One that is listed gets a segment more.
const EndOverdueAfter = 500 * time.Millisecond

// EndsOverdue returns such channels, as the plan has them. Their stores may be gone.
func (p *Packager) EndsOverdue(now timeline.Instant) (channels []*config.Channel) {
	p.advance(now)
	for _, ch := range p.channelList {
		isOver := ch.planned.End != config.Forever && ch.planned.End <= ch.planned.SlotAt(ch.planned.TimeAt(now.Wall))
		if !isOver || !ch.lacksItsEnd() || ch.unlisted() || ch.view.Halted {
			continue
		}
		patience := EndOverdueAfter
		if len(ch.view.Rows) > 0 {
			patience += ch.cfg.SegmentDuration()
		}
		if p.since(ch.listedAt.Mono) >= patience {
			channels = append(channels, ch.planned)
		}
	}
	return channels
}

// RecordedEnd takes an archive's note of the end that the stores decided.
func (p *Packager) RecordedEnd(cfg *config.Channel, end timeline.Slot) {
	ch := p.channels[cfg.ID()]
	if ch != nil && ch.continuesAs(cfg) && (ch.cfg.End == config.Forever || ch.cfg.End == end) && ch.top() <= end {
		ch.endIsRecorded = true
		ch.hearEnd(&wire.End{Slot: end, Stage: wire.EndDecided})
	}
}

// adopt takes a channel from the cluster file, but for its end. Rows grow with any track that it adds.
func (ch *channel) adopt(cfg *config.Channel) {
	end := config.Forever
	if ch.cfg != nil {
		end = ch.cfg.End
	}
	if ch.cfg != nil && len(cfg.Tracks) != len(ch.cfg.Tracks) {
		ch.resizeRows(len(cfg.Tracks))
	}
	ch.cfg = cfg.EndingAt(end)
	ch.view = ch.view.Under(ch.cfg)
}

func (ch *channel) resizeRows(tracks int) {
	ch.stored.rows = nil // they are asked for again
	for i := range ch.rows {
		ch.rows[i].Val = outcome.Row{Tracks: ch.rows[i].Val}.Trimmed().Padded(tracks).Tracks
	}
}

func (ch *channel) hearEnd(m *wire.End) {
	switch {
	case m.Stage != wire.EndDecided || m.Slot == ch.cfg.End:
	case ch.cfg.End != config.Forever || ch.top() > m.Slot:
		ch.halt("it has ended, and has another end or later outcomes", "slot", m.Slot)
	default:
		ch.cfg = ch.cfg.EndingAt(m.Slot)
		ch.view.Channel = ch.cfg
		ch.tellProxies(m)
		ch.touch()
	}
}
