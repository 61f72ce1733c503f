package packager

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// archive is how far this packager's region has archived a channel.
type archive struct {
	report wire.Archived    // as the host gave it; its Archive is 0 while this packager does not speak for the channel
	mark   outcome.Bookmark // the last that the stores were told
	toldAt time.Duration

	unreadable bool // there is no report since the channel's recordings cannot be read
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

// ArchivedIn takes the report of this region's archive, in place of the last. Of its Bookmark it needs only Below, and it fills in Holds.
// With the zero report the packager stops reporting.
func (p *Packager) ArchivedIn(cfg *config.Channel, report wire.Archived) {
	ch := p.channels[cfg.ID()]
	if ch == nil {
		return
	}
	report.Holds = cfg.HoldsID()
	report.Verified = report.Verified[max(len(report.Verified)-2*wire.MaxRanges, 0):] // the newest, so that the stores do not fill
	a, last := &ch.archive, ch.archive.report
	sameBasis := report.Archive == last.Archive && report.Keeps == last.Keeps && report.Holds == last.Holds
	if !sameBasis || report.Below < a.mark.Below {
		a.mark, a.toldAt = outcome.Outset(cfg.First), never
	}
	// The sets lose their start whenever the stores free it, which is no news to those.
	gained := !report.Verified.Within(last.Verified)
	lost := !last.Verified.Intersect(p.Stored(cfg)).Within(report.Verified)
	if gained || lost || report.Terms.Serial != last.Terms.Serial {
		a.toldAt = never
	}
	a.report, a.unreadable = report, false
}

// Unreadable says that this packager cannot read a channel's recordings, whatever archive it finds. That holds until the next ArchivedIn.
func (p *Packager) Unreadable(cfg *config.Channel) {
	if ch := p.channels[cfg.ID()]; ch != nil {
		ch.archive = archive{unreadable: true, toldAt: p.now.Mono - wire.ReportEvery}
	}
}

// IsArchived reports whether ArchivedIn has covered a slot.
func (p *Packager) IsArchived(cfg *config.Channel, n timeline.Slot) bool {
	ch := p.channels[cfg.ID()]
	return ch != nil && n < ch.archive.report.Below && ch.stored.rows.At(n) == nil
}

// reportArchived tells the stores what they may free. They answer with their low watermarks.
func (ch *channel) reportArchived() {
	a := &ch.archive
	if ch.visit != nil {
		return
	}
	if a.report.Archive == 0 {
		ch.reportClaim()
		return
	}
	if a.mark.Below < ch.lowWatermark.Below && ch.lowWatermark.Below <= a.report.Below {
		a.mark = ch.lowWatermark
	}
	if a.report.Below > max(a.mark.Below, ch.lowWatermark.Below) && a.report.Below <= ch.whole {
		a.mark, _ = ch.markAt(a.mark, a.report.Below)
		a.mark.Unfed = ch.unfedBelow(a.mark.Below)
	} else if ch.p.since(a.toldAt) < wire.ReportEvery {
		return
	}
	a.toldAt = ch.p.now.Mono
	told := a.report
	told.Bookmark = a.mark
	for _, s := range ch.voters(config.Always) {
		ch.tell(s, &told)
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

// LowWatermark returns the slot from which the packager follows every outcome. Stored says what the stores have below it.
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
		if row := cmp.Or(ch.rows.At(n), ch.stored.rows.At(n)); row != nil && track < len(row.Val) {
			return row.Val[track], true
		}
	}
	return outcome.Choice{}, false
}

// IsPending reports whether the packager is still asking for the outcome of slot n, and hears anyone to ask.
func (p *Packager) IsPending(cfg *config.Channel, n timeline.Slot, now timeline.Instant) bool {
	ch := p.channels[cfg.ID()]
	return ch != nil && !ch.view.Halted && ch.whole <= n && n < ch.top() && ch.rows.At(n) == nil && p.InTouch(now)
}

// KnownFrom returns the first slot from which Rows can give all up to slot n; n if it lacks the one before.
func (p *Packager) KnownFrom(cfg *config.Channel, n timeline.Slot) timeline.Slot {
	if ch := p.channels[cfg.ID()]; ch != nil && !ch.view.Halted {
		return knownFrom(ch.stored.rows, knownFrom(ch.rows, n))
	}
	return n
}

// Rows returns the outcomes of exactly [from, to), if all are known. Their Tracks must not be changed.
func (p *Packager) Rows(cfg *config.Channel, from, to timeline.Slot) ([]outcome.Row, bool) {
	ch := p.channels[cfg.ID()]
	if ch == nil || ch.view.Halted {
		return nil, false
	}
	if start, end := ch.rows.Hole(max(from, ch.whole), to); start < end {
		return nil, false
	}
	known := ch.rows.Within(from, to)
	if from < ch.lowWatermark.Below {
		start, end := ch.stored.rows.Hole(from, min(to, ch.lowWatermark.Below))
		if start < end {
			return nil, false
		}
		known = slices.Concat(ch.stored.rows.Within(from, to), known)
	}
	rows := make([]outcome.Row, len(known))
	for i, row := range known {
		rows[i] = outcome.Row{From: max(from, row.From), To: min(to, row.To), Tracks: row.Val}
	}
	return rows, true
}
