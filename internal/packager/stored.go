package packager

import (
	"slices"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// A low watermark says only where voting has ended. A store that has had no proof that a slot is archived still has its copy,
// and may be the last that does. So an owner keeps the rows of such slots until its own archive has verified them.
// They lie apart from the other rows, since no live manifest may depend on them.

// stored is what the stores have below the channel's low watermark.
type stored struct {
	holdings []holding
	rows     span.Map[[]outcome.Choice]

	askedAt time.Duration
	next    timeline.Slot // where to look for the next row to ask for
}

// holding is one store's last word on its own low watermark.
type holding struct {
	store *peer
	slots span.Set[timeline.Slot]
}

// Stored returns the slots of which a store may have a copy, as far as this packager has heard.
func (p *Packager) Stored(cfg *config.Channel) span.Set[timeline.Slot] {
	ch := p.channels[cfg.ID()]
	if ch == nil {
		return span.Range(cfg.First, config.Forever)
	}
	return ch.storedBelow().Union(span.Range(ch.lowWatermark.Below, config.Forever))
}

func (ch *channel) hearHolding(s *peer, m *wire.LowWatermark) {
	all := &ch.stored.holdings
	*all = slices.DeleteFunc(*all, func(h holding) bool { return h.store == s || !h.store.linked })
	*all = append(*all, holding{s, m.Kept.Union(span.Range(m.Below, config.Forever))})
}

// storedBelow returns the part of Stored that is below the low watermark.
func (ch *channel) storedBelow() (slots span.Set[timeline.Slot]) {
	for _, h := range ch.stored.holdings {
		if len(h.slots) > 0 && h.slots[0] < ch.lowWatermark.Below {
			slots = slots.Union(h.slots.Intersect(span.Range(ch.cfg.First, min(ch.lowWatermark.Below, ch.reachOf(h.store)))))
		}
	}
	return slots
}

// reachOf returns a slot that a store had not come to when it was last heard. So one that is down for days does not pass for having those.
func (ch *channel) reachOf(s *peer) timeline.Slot {
	if ch.p.live(s) {
		return config.Forever
	}
	return ch.top() - ch.cfg.Segment.Into(ch.p.since(s.echoed)) + 1
}

// unverified returns the slots below the low watermark whose rows are worth having.
func (ch *channel) unverified() span.Set[timeline.Slot] {
	return ch.storedBelow().Minus(ch.archive.report.Verified)
}

// keepOlderRow takes a row that lies below the low watermark, or is about to.
func (ch *channel) keepOlderRow(row outcome.Row, unverified span.Set[timeline.Slot]) {
	if unverified.Overlaps(row.From, row.To) {
		ch.stored.rows.Set(row.From, min(row.To, ch.lowWatermark.Below), row.Tracks)
		ch.noteInits(row)
	}
}

// wantOlderRows drops the rows that are no longer needed, and asks the stores that have them for one run of those that are lacking.
func (ch *channel) wantOlderRows() {
	st := &ch.stored
	if ch.p.since(st.askedAt) < wantEvery {
		return
	}
	answered := st.rows.At(st.next-1) != nil
	if !answered && ch.p.since(st.askedAt) < pollEvery {
		return
	}
	st.askedAt = ch.p.now.Mono
	unverified := ch.unverified()
	if len(st.rows) > 0 {
		for from, to := range span.Range(0, config.Forever).Minus(unverified).Ranges() {
			st.rows.Delete(from, to)
		}
	}
	for first, end := range unverified.Minus(span.Range(0, st.next)).Ranges() {
		from, to := st.rows.Hole(first, end)
		if from < to {
			st.next = min(to, from+wire.MaxRows)
			ch.askHolders(from, st.next)
			return
		}
	}
	st.next = 0
}

func (ch *channel) askHolders(from, to timeline.Slot) {
	for _, h := range ch.stored.holdings {
		if ch.p.live(h.store) && h.slots.Overlaps(from, to) {
			ch.tell(h.store, &wire.Want{From: from, To: to})
		}
	}
}
