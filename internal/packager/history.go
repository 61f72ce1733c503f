package packager

import (
	"time"

	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
	"lockstep/internal/wire"
)

const reportEvery = 5 * time.Second

// archive is how far this packager's region has archived a channel.
type archive struct {
	below  timeline.Slot
	mark   outcome.Mark // the last that the stores were told
	toldAt time.Duration
}

// Archived says that this region's archive holds every slot below the given one.
func (p *Packager) Archived(cfg *config.Channel, below timeline.Slot) {
	if ch := p.channels[cfg.ID()]; ch != nil {
		ch.archive.below = max(ch.archive.below, below)
	}
}

// reportArchived tells the stores what they may free. They answer with their floors.
func (ch *channel) reportArchived() {
	a := &ch.archive
	if a.below > max(a.mark.Below, ch.floor.Below) && a.below <= ch.whole {
		a.mark, _ = ch.markAt(a.mark, a.below)
	} else if ch.p.since(a.toldAt) < reportEvery {
		return
	}
	a.toldAt = ch.p.now.Mono
	for _, s := range ch.voters(config.Always) {
		ch.tell(s, &wire.Archived{Mark: a.mark})
	}
}

// Floor returns the slot below which only archives know the outcomes.
func (p *Packager) Floor(cfg *config.Channel) timeline.Slot {
	if ch := p.channels[cfg.ID()]; ch != nil {
		return ch.floor.Below
	}
	return cfg.First
}

// Inits returns the decided init segments in ladder order; nil where there is none yet.
func (p *Packager) Inits(cfg *config.Channel) [][]byte {
	if ch := p.channels[cfg.ID()]; ch != nil {
		return ch.view.Inits
	}
	return make([][]byte, len(cfg.Tracks))
}

// Choice returns the outcome of one track's slot, if it is known.
func (p *Packager) Choice(cfg *config.Channel, track int, n timeline.Slot) (outcome.Choice, bool) {
	if ch := p.channels[cfg.ID()]; ch != nil && !ch.view.Halted {
		if row := ch.rows.At(n); row != nil && track < len(row.Val) {
			return row.Val[track], true
		}
	}
	return outcome.Choice{}, false
}

// Rows returns the outcomes of exactly [from, to), if all are known. Their Tracks must not be changed.
func (p *Packager) Rows(cfg *config.Channel, from, to timeline.Slot) ([]outcome.Row, bool) {
	ch := p.channels[cfg.ID()]
	if ch == nil || ch.view.Halted || from < ch.floor.Below {
		return nil, false
	}
	if start, end := ch.rows.Hole(max(from, ch.whole), to); start < end {
		return nil, false
	}
	known := ch.rows.Within(from, to)
	rows := make([]outcome.Row, len(known))
	for i, row := range known {
		rows[i] = outcome.Row{From: max(from, row.From), To: min(to, row.To), Tracks: row.Val}
	}
	return rows, true
}
