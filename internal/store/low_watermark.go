package store

import (
	"slices"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// moveLowWatermark drops what is archived and older than the retention.
func (ch *channel) moveLowWatermark() {
	s, a := ch.s, &ch.archives
	if ch.Cfg != nil || ch.misfit {
		ch.namedAt = s.clock.Now.Mono
	}
	if ch.countArchives(); a.unproven > 0 {
		ch.expire()
	}
	ch.emptyEnded()
	// A channel may be missing from this store's file by mistake, and still be live everywhere else.
	if len(a.marks) == 0 || ch.Cfg == nil && s.clock.Since(ch.namedAt) <= s.cluster.Retention {
		return
	}
	limit := ch.recordedBelow()
	if ch.Cfg != nil {
		limit = min(limit, ch.ExpiredBelow())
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

// expired reports whether slot n needs no copy at any store. The low watermark of a channel that has ended may never pass it.
func (ch *channel) expired(n timeline.Slot) bool {
	return n < ch.recordedBelow() && ch.Cfg != nil && n < ch.ExpiredBelow()
}

// keptFrom returns the start of the last two live windows. Their outcomes always stay, so that a packager can
// start from the stores alone.
func (ch *channel) keptFrom() timeline.Slot {
	window, recorded := ch.Window(), max(ch.archives.once, ch.LowWatermark.Below)
	from := max(recorded, ch.Top()) - 2*window
	for _, t := range ch.tracks {
		// After the source jumps back, the live edge is at a hole, far below the top.
		hole, _ := t.Ledger().Hole(recorded, config.Forever)
		from = min(from, ch.Cfg.SegmentStart(hole)-window)
	}
	return from
}

// askForLowWatermark lets a store free what it took under an earlier cluster file. Packagers report their
// archives only to stores that have a membership, so those pass on what the reports come to. A store whose terms
// hold it back asks too; see letGoByPeers.
func (ch *channel) askForLowWatermark() {
	hasSlots := func(t *track) bool { return len(t.Ledger())+len(t.Open().Within(0, config.Forever)) > 0 }
	if ch.Clock.Since(ch.lowWatermarkAskedAt) < policy.AskLowWatermarkEvery || len(ch.Suspects.All()) == 0 && !slices.ContainsFunc(ch.tracks, hasSlots) {
		return
	}
	ch.lowWatermarkAskedAt = ch.Clock.Now.Mono
	for _, p := range ch.MembershipAt(ch.Slot()).Peers {
		ch.Tell(p, &wire.Want{From: slots.BeforeAll, To: slots.BeforeAll + 1})
	}
}

// raiseLowWatermark ends the voting on every slot below the mark, which may be another node's word. It is no proof
// that the archives hold them, so their copies stay until this store has its own.
func (ch *channel) raiseLowWatermark(mark outcome.Bookmark) {
	if mark.Below <= ch.LowWatermark.Below {
		return
	}
	a := &ch.archives
	ch.LowWatermark = mark
	a.marks = slices.DeleteFunc(a.marks, func(m outcome.Bookmark) bool { return m.Below <= mark.Below })
	for _, t := range ch.tracks {
		// Any undecided copy may be the chosen one, and this store will never learn which.
		for _, r := range t.Open().Within(min(ch.recordedBelow(), mark.Below), mark.Below) {
			for _, c := range r.Val.Copies() {
				if !c.IsGap() {
					t.Suspect(r.From, c)
				}
			}
		}
		t.Close(0, mark.Below)
	}
	ch.expire()
	ch.save()
}

// expire drops the outcomes and copies below the low watermark, up to the first copy that the archives may lack.
// Their files go only once that is durable.
func (ch *channel) expire() {
	a, below := &ch.archives, ch.LowWatermark.Below
	for _, t := range ch.tracks {
		unproven := t.Ledger().Within(min(ch.recordedBelow(), below), below)
		if i := slices.IndexFunc(unproven, func(e span.Span[slots.Entry]) bool { return e.Val.Held() }); i >= 0 {
			below = unproven[i].From
		}
	}
	for _, t := range ch.tracks {
		t.Expire(below)
	}
	if unproven := ch.LowWatermark.Below - below; unproven != a.unproven {
		a.unproven = unproven
		ch.saveArchives()
	}
}

// ledgerFrom returns the slot below which the store has dropped every outcome.
func (ch *channel) ledgerFrom() timeline.Slot { return ch.LowWatermark.Below - ch.archives.unproven }

// emptyEnded lets the copies of an ended channel's last windows expire, since the low watermark never passes those.
func (ch *channel) emptyEnded() {
	if !ch.Active() || ch.ending.decided == 0 {
		return
	}
	ch.EmptyBelow(min(ch.ending.decided, ch.recordedBelow(), ch.ExpiredBelow()))
}
