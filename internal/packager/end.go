package packager

import (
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
