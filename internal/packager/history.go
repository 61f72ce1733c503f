package packager

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// archive is how far this packager's region has archived a channel.
type archive struct {
	id     uint64 // the archive's; 0 while this packager does not speak for the channel
	below  timeline.Slot
	keeps  time.Duration
	holds  uint64
	mark   outcome.Bookmark // the last that the stores were told
	toldAt time.Duration

	alsoFrom, alsoTo timeline.Slot

	unreadable bool // id is 0 since the channel's recordings cannot be read
}

// Claimed says which archive this packager finds in its region's place, or with id 0 that it can vouch for none.
// The stores are told so on every channel on which it does not report.
func (p *Packager) Claimed(id uint64) {
	if p.claimed != nil && p.claimed.Archive == id {
		return
	}
	p.claimed = &wire.Claimed{Archive: id}
	for _, ch := range p.channelList {
		ch.archive.toldAt = p.now.Mono - wire.ReportEvery
	}
}

// ArchivedIn says that this region's archive, which has that id, holds all that the stores have below a
// slot, but for what is older than keeps and outside cfg's holds; zero is for ever. What was said of another id, under other
// terms or of later slots no longer holds. With id 0 the packager stops reporting.
func (p *Packager) ArchivedIn(cfg *config.Channel, id uint64, below timeline.Slot, keeps time.Duration) {
	ch := p.channels[cfg.ID()]
	if ch == nil {
		return
	}
	if holds := cfg.HoldsID(); id != ch.archive.id || keeps != ch.archive.keeps || holds != ch.archive.holds || below < ch.archive.mark.Below {
		ch.archive = archive{id: id, keeps: keeps, holds: holds, mark: outcome.Outset(cfg.First), toldAt: p.now.Mono - wire.ReportEvery}
	}
	ch.archive.below, ch.archive.unreadable = below, false
}

// Unreadable says that this packager cannot read a channel's recordings, whatever archive it finds. That holds until the next ArchivedIn.
func (p *Packager) Unreadable(cfg *config.Channel) {
	if ch := p.channels[cfg.ID()]; ch != nil {
		ch.archive = archive{unreadable: true, toldAt: p.now.Mono - wire.ReportEvery}
	}
}

// AlsoArchived adds to ArchivedIn that the archive holds [from, to), beyond its holes. It replaces what was said before.
func (p *Packager) AlsoArchived(cfg *config.Channel, from, to timeline.Slot) {
	if ch := p.channels[cfg.ID()]; ch != nil && (from != ch.archive.alsoFrom || to != ch.archive.alsoTo) {
		ch.archive.alsoFrom, ch.archive.alsoTo, ch.archive.toldAt = from, to, p.now.Mono-wire.ReportEvery
	}
}

// IsArchived reports whether ArchivedIn has covered a slot.
func (p *Packager) IsArchived(cfg *config.Channel, n timeline.Slot) bool {
	ch := p.channels[cfg.ID()]
	return ch != nil && n < ch.archive.below
}

// reportArchived tells the stores what they may free. They answer with their low watermarks.
func (ch *channel) reportArchived() {
	a := &ch.archive
	if ch.visit != nil {
		return
	}
	if a.id == 0 {
		ch.reportClaim()
		return
	}
	if a.mark.Below < ch.lowWatermark.Below && ch.lowWatermark.Below <= a.below {
		a.mark = ch.lowWatermark
	}
	if a.below > max(a.mark.Below, ch.lowWatermark.Below) && a.below <= ch.whole {
		a.mark, _ = ch.markAt(a.mark, a.below)
		a.mark.Unfed = ch.unfedBelow(a.mark.Below)
	} else if ch.p.since(a.toldAt) < wire.ReportEvery {
		return
	}
	a.toldAt = ch.p.now.Mono
	for _, s := range ch.voters(config.Always) {
		ch.tell(s, &wire.Archived{Bookmark: a.mark, Archive: a.id, AlsoFrom: a.alsoFrom, AlsoTo: a.alsoTo, Keeps: a.keeps, Holds: a.holds})
	}
}

// reportClaim lets the stores doubt what they were told before, by this packager or by one that has gone.
func (ch *channel) reportClaim() {
	claimed := ch.p.claimed
	if ch.archive.unreadable {
		claimed = &wire.Claimed{}
	}
	if claimed == nil || ch.p.since(ch.archive.toldAt) < wire.ReportEvery {
		return
	}
	ch.archive.toldAt = ch.p.now.Mono
	for _, s := range ch.voters(config.Always) {
		ch.tell(s, claimed)
	}
}

// LowWatermark returns the slot below which only archives know the outcomes.
func (p *Packager) LowWatermark(cfg *config.Channel) timeline.Slot {
	if ch := p.channels[cfg.ID()]; ch != nil {
		return ch.lowWatermark.Below
	}
	return cfg.First
}

// Init returns an init segment, or nil if it is not known. The zero digest stands for the track's first.
func (p *Packager) Init(cfg *config.Channel, name outcome.InitName) []byte {
	ch := p.channels[cfg.ID()]
	if ch == nil {
		return nil
	}
	if first := ch.view.FirstInits[name]; first != nil {
		return first
	}
	return ch.view.Inits[name]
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

// KnownFrom returns the first slot from which Rows can give all up to slot n; n if it lacks the one before.
func (p *Packager) KnownFrom(cfg *config.Channel, n timeline.Slot) timeline.Slot {
	if ch := p.channels[cfg.ID()]; ch != nil && !ch.view.Halted {
		return ch.knownFrom(n)
	}
	return n
}

// Rows returns the outcomes of exactly [from, to), if all are known. Their Tracks must not be changed.
func (p *Packager) Rows(cfg *config.Channel, from, to timeline.Slot) ([]outcome.Row, bool) {
	ch := p.channels[cfg.ID()]
	if ch == nil || ch.view.Halted || from < ch.lowWatermark.Below {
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
