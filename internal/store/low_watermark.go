package store

import (
	"slices"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

// moveLowWatermark drops what is archived and older than the retention.
func (ch *channel) moveLowWatermark() {
	s, a := ch.s, &ch.archives
	if ch.cfg != nil || ch.misfit {
		ch.namedAt = s.now.Mono
	}
	if ch.countArchives(); a.unproven > 0 {
		ch.expire()
	}
	ch.emptyEnded()
	// A channel may be missing from this store's file by mistake, and still be live everywhere else.
	if len(a.marks) == 0 || ch.cfg == nil && s.since(ch.namedAt) <= s.cluster.Retention {
		return
	}
	limit := ch.recordedBelow()
	if ch.cfg != nil {
		limit = min(limit, ch.expiredBelow())
		if a.marks[0].Below <= limit {
			limit = min(limit, ch.keptFrom())
		}
	}
	passed := 0
	for passed < len(a.marks) && a.marks[passed].Below <= limit {
		passed++
	}
	if passed > 0 {
		ch.raiseLowWatermark(a.marks[passed-1])
	}
}

// expiredBelow returns the first slot inside the retention.
func (ch *channel) expiredBelow() timeline.Slot { return ch.slotAt(ch.now() - ch.s.cluster.Retention) }

// expired reports whether slot n needs no copy at any store. The low watermark of a channel that has ended may never pass it.
func (ch *channel) expired(n timeline.Slot) bool {
	return n < ch.recordedBelow() && ch.cfg != nil && n < ch.expiredBelow()
}

// keptFrom returns the start of the last two live windows. Their outcomes always stay, so that a packager can
// start from the stores alone.
func (ch *channel) keptFrom() timeline.Slot {
	window, recorded := ch.window(), max(ch.archives.once, ch.lowWatermark.Below)
	from := max(recorded, ch.top()) - 2*window
	for _, t := range ch.tracks {
		// After the source jumps back, the live edge is at a hole, far below the top.
		hole, _ := t.ledger.Hole(recorded, config.Forever)
		from = min(from, ch.cfg.SegmentStart(hole)-window)
	}
	return from
}

// askForLowWatermark lets a store free what it took under an earlier cluster file. Packagers report their
// archives only to stores that have a membership, so those pass on what the reports come to. A store whose terms
// hold it back asks too; see letGoByPeers.
func (ch *channel) askForLowWatermark() {
	hasSlots := func(t *track) bool { return len(t.ledger)+len(t.open.Within(0, config.Forever)) > 0 }
	if ch.s.since(ch.lowWatermarkAskedAt) < policy.AskLowWatermarkEvery || len(ch.s.disk.suspects.queue) == 0 && !slices.ContainsFunc(ch.tracks, hasSlots) {
		return
	}
	ch.lowWatermarkAskedAt = ch.s.now.Mono
	for _, p := range ch.membershipAt(ch.slot()).peers {
		ch.tell(p, &wire.Want{From: beforeAll, To: beforeAll + 1})
	}
}

// raiseLowWatermark ends the voting on every slot below the mark, which may be another node's word. It is no proof
// that the archives hold them, so their copies stay until this store has its own.
func (ch *channel) raiseLowWatermark(mark outcome.Bookmark) {
	if mark.Below <= ch.lowWatermark.Below {
		return
	}
	a := &ch.archives
	ch.lowWatermark = mark
	a.marks = slices.DeleteFunc(a.marks, func(m outcome.Bookmark) bool { return m.Below <= mark.Below })
	for _, t := range ch.tracks {
		// Any undecided copy may be the chosen one, and this store will never learn which.
		for _, r := range t.open.Within(min(ch.recordedBelow(), mark.Below), mark.Below) {
			for _, c := range r.Val.copies {
				if !c.IsGap() {
					ch.s.suspect(suspect{place{t, r.From}, c})
				}
			}
		}
		t.closeRanges(0, mark.Below, outcome.Value{})
	}
	ch.expire()
	ch.save()
}

// expire drops the outcomes and copies below the low watermark, up to the first copy that the archives may lack.
// Their files go only once that is durable.
func (ch *channel) expire() {
	s, a, below := ch.s, &ch.archives, ch.lowWatermark.Below
	for _, t := range ch.tracks {
		unproven := t.ledger.Within(min(ch.recordedBelow(), below), below)
		if i := slices.IndexFunc(unproven, func(e span.Span[entry]) bool { return e.Val.held }); i >= 0 {
			below = unproven[i].From
		}
	}
	for _, t := range ch.tracks {
		for _, e := range t.ledger.Within(0, below) {
			count(s.files.ledgers, e.Val.file, e.From-min(e.To, below))
			if e.Val.held {
				s.free(Copy{e.Val.Value, e.Val.at})
			}
		}
		t.ledger.Delete(0, below)
	}
	if unproven := ch.lowWatermark.Below - below; unproven != a.unproven {
		a.unproven = unproven
		ch.saveArchives()
	}
}

// ledgerFrom returns the slot below which the store has dropped every outcome.
func (ch *channel) ledgerFrom() timeline.Slot { return ch.lowWatermark.Below - ch.archives.unproven }

// emptyEnded lets the copies of an ended channel's last windows expire, since the low watermark never passes those.
func (ch *channel) emptyEnded() {
	if !ch.active() || ch.ending.decided == 0 {
		return
	}
	a, below := &ch.archives, min(ch.ending.decided, ch.recordedBelow(), ch.expiredBelow())
	if below <= a.emptied {
		return
	}
	for _, t := range ch.tracks {
		t.letExpire(a.emptied, below)
	}
	a.emptied = below
}

// letExpire frees the copies of [from, to), which are archived and past the retention, and keeps their outcomes.
func (t *track) letExpire(from, to timeline.Slot) {
	for _, e := range slices.Clone(t.ledger.Within(from, to)) {
		place{t, e.From}.giveUp(notShedding, 0)
	}
}
