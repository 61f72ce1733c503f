package packager

import (
	"maps"
	"math"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Stores keep a channel's last windows for good, unless they have all lost their disks. An ended
// channel then has no later slot to list, and its last manifests must come from an archive.

// Unlisted returns the ended channels whose last window reaches below the stores' low watermark, or whose end an archive has told.
func (p *Packager) Unlisted() (channels []*config.Channel) {
	for _, ch := range p.channelList {
		if ch.unlisted() {
			channels = append(channels, ch.cfg)
		}
	}
	return channels
}

func (ch *channel) unlisted() bool {
	end := ch.cfg.End
	return end != config.Forever && ch.lacksItsEnd() && (ch.endIsRecorded || ch.lowWatermark.Below > ch.neededFrom(end))
}

func (ch *channel) lacksItsEnd() bool { return ch.view.Edge+1 < ch.cfg.End && !ch.view.Expired }

// Expire gives up listing an Unlisted channel, whose last window has passed the archives' retention.
func (p *Packager) Expire(cfg *config.Channel) {
	if ch := p.channels[cfg.ID()]; ch != nil && ch.unlisted() && len(ch.view.Rows) == 0 {
		ch.view.Expired, ch.view.FreshUntil = true, math.MaxInt64
		ch.touch()
	}
}

// MissEnd lets an archived channel's recording play though no archive has its last window. The channel stays Unlisted.
func (p *Packager) MissEnd(cfg *config.Channel) {
	ch := p.channels[cfg.ID()]
	if ch != nil && ch.cfg.Archived && ch.unlisted() && !ch.view.EndMissing {
		ch.view.EndMissing, ch.view.FreshUntil = true, math.MaxInt64
		ch.touch()
	}
}

// LastPeriod returns the bookmark after the first slot of an ended channel's last window, if the stores' rows have told it.
func (p *Packager) LastPeriod(cfg *config.Channel) (outcome.Bookmark, bool) {
	ch := p.channels[cfg.ID()]
	if ch == nil || len(ch.view.Rows) == 0 || ch.lacksItsEnd() || !ch.view.PeriodKnown {
		return outcome.Bookmark{}, false
	}
	return ch.run, ch.run.Below == ch.view.Rows[0].To
}

// Restore lists an Unlisted channel from its last rows, and the init segments that its last window names. noted is what LastPeriod
// gave, or zero. Without it, the rows and their records should reach back to the start of that window's DASH Period, which otherwise
// starts with them.
func (p *Packager) Restore(cfg *config.Channel, rows []outcome.Row, inits outcome.Inits, noted outcome.Bookmark) {
	ch := p.channels[cfg.ID()]
	if ch == nil || !ch.unlisted() || len(rows) == 0 {
		return
	}
	past := &channel{p: p, cfg: ch.cfg, lowWatermark: outcome.Outset(rows[0].From), view: View{Inits: maps.Clone(inits)}}
	for _, row := range rows {
		past.rows.Set(row.From, row.To, row.Trimmed().Padded(len(ch.cfg.Tracks)).Tracks)
	}
	window, before := past.window(ch.cfg.End)
	if window == nil {
		return
	}
	v := &ch.view
	for name, segment := range inits {
		v.Inits = v.Inits.With(name, segment)
	}
	for _, row := range rows {
		if !past.record.read(row, inits) {
			past.lowWatermark = outcome.Outset(row.To)
		}
	}
	period, _ := past.markAt(past.lowWatermark, window[0].To)
	if past.lowWatermark = noted; rows[0].From <= noted.Below && noted.Below <= window[0].To {
		if carried, known := past.markAt(noted, window[0].To); known {
			period = carried
		}
	}
	v.Blackouts = period.Blackouts
	ch.trouble.gapsBelow = ch.cfg.End // these rows have not been heard
	v.Edge, v.Rows, v.Before, v.PeriodStart, v.PeriodKnown = ch.cfg.End-1, window, before, period.PeriodStart, true
	if ch.cfg.Archived || ch.endIsRecorded {
		v.FreshUntil, v.EndMissing, ch.unfed = math.MaxInt64, false, outcome.Bookmark{Below: ch.cfg.End}
		for track, last := range window[len(window)-1].Tracks {
			if last.Marks.Has(outcome.Unfed) {
				ch.unfed.Unfed |= 1 << track
			}
		}
	}
	if ch.cfg.Archived {
		ch.lowWatermark = ch.unfed
	}
	ch.touch()
}
