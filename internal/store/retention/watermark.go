package retention

import (
	"slices"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// Tend drops what is archived and older than the retention. end is the channel's decided end, or 0.
// It reports whether the low watermark has risen, so that the store's record of the channel has changed.
func (ch *Channel) Tend(end timeline.Slot) (save bool) {
	if !ch.Archives.plan.Removed {
		ch.namedAt = ch.Clock.Now.Mono
	}
	if ch.hearsReports() {
		ch.Archives.dropRelayed()
	}
	ch.Archives.noteSilence(ch.Clock.Now.Mono)
	ch.expire(ch.Archives.expire())
	if ch.Active() && ch.EmptyBelow() < end {
		ch.FreeExpired(ch.EmptyBelow(), end) // the low watermark never passes an ended channel's last windows
	}
	if ch.Cfg == nil && !ch.LongGone() {
		return false
	}
	mark, passed := ch.Archives.LastMark(ch.Archives.RecordedBelow())
	if passed && ch.Cfg != nil {
		mark, passed = ch.Archives.LastMark(min(mark.Below, ch.ExpiredBelow()))
	}
	if passed && ch.Cfg != nil { // this is the dearest limit to work out
		mark, passed = ch.Archives.LastMark(min(mark.Below, ch.keptFrom()))
	}
	if passed && ch.Active() { // only a peer can say whether such a copy is of a gap
		mark, passed = ch.Archives.LastMark(ch.FirstUndecidedCopy(ch.LowWatermark.Below, mark.Below))
	}
	if passed && ch.BeforeOwnRise != nil {
		ch.BeforeOwnRise(ch.LowWatermark.Below, mark.Below)
	}
	save = passed && ch.RaiseLowWatermark(mark)
	ch.freeBetweenMarks()
	return save
}

// freeBetweenMarks frees whole spans that the low watermark has yet to pass for want of a mark. An archive that works
// off a backlog reports marks that are far apart, and the copies before each would otherwise stay until all had expired.
func (ch *Channel) freeBetweenMarks() {
	if !ch.Active() {
		return
	}
	spanStart := func(n timeline.Slot) timeline.Slot { return ch.SpanOf(n) * ch.Cfg.Slots(ch.Cluster.ArchiveSpan) }
	if to := spanStart(min(ch.Archives.RecordedBelow(), ch.ExpiredBelow())); to > ch.EmptyBelow() {
		ch.FreeExpired(ch.EmptyBelow(), spanStart(min(to, ch.keptFrom())))
	}
}

// TellLowWatermark also tells p what is kept below it.
func (ch *Channel) TellLowWatermark(p *health.Peer) {
	ch.TellOldGaps(p)
	ch.Tell(p, ch.Archives.announce(ch.LowWatermark))
}

// Loaded follows the reading of a disk.
func (ch *Channel) Loaded() {
	ch.EndReplay(ch.Archives.loaded(ch.LowWatermark.Below, ch.spansSuspected(0, ch.LowWatermark.Below)))
}

// Salvaged takes a copy that a damaged record names, and makes it a suspect unless it is needless.
func (ch *Channel) Salvaged(c slots.Suspect) {
	if c.Stray() && !ch.inTwoArchives(c.Slot) {
		ch.Archives.keep(ch.spansOver(c.Slot, c.Slot+1), ch.LowWatermark.Below)
		ch.disk.saveArchives()
	}
	if !ch.disk.Needless(c) {
		c.Track.Suspect(c.Slot, c.Copy)
	}
}

// keptFrom returns the start of the last two live windows. Their outcomes always stay, so that a packager can
// start from the stores alone.
func (ch *Channel) keptFrom() timeline.Slot {
	window, recorded := ch.Window(), max(ch.Archives.onceRecordedBelow(), ch.LowWatermark.Below)
	// After the source jumps back, the live edge is at a hole, far below the top.
	edge := ch.Cfg.SegmentStart(ch.FirstUndecided(recorded))
	return min(max(recorded, ch.Top())-2*window, edge-window-ch.Cfg.LeadIn())
}

// hearsReports reports whether packagers tell this store of their archives. They do not know of a store that voted for a
// while under a move which the plan no longer has.
func (ch *Channel) hearsReports() bool { return ch.inPlan && ch.IsMember() }

// AskPeers lets a store free what it took under an earlier plan. Packagers report their
// archives only to the stores that their plan names, so those pass on what the reports come to.
func (ch *Channel) AskPeers() {
	if ch.hearsReports() {
		return
	}
	hasSlots := func(t *slots.Track) bool { return len(t.Ledger())+len(t.Open().Within(0, config.Forever)) > 0 }
	if ch.Clock.Since(ch.askedAt) < policy.AskLowWatermarkEvery || len(ch.Suspects.All()) == 0 && !slices.ContainsFunc(ch.Tracks, hasSlots) {
		return
	}
	ch.askedAt = ch.Clock.Now.Mono
	ch.TellVoters(ch.Slot(), &wire.Want{From: slots.BeforeAll, To: slots.BeforeAll + 1})
}

// AnswerPeer answers AskPeers.
func (ch *Channel) AnswerPeer(p *health.Peer) {
	if ch.hearsReports() {
		ch.Tell(p, &wire.Archived{Bookmark: outcome.Outset(ch.Archives.relay(ch.LowWatermark.Below))})
	}
}

// HearPeer takes that answer.
func (ch *Channel) HearPeer(m *wire.Archived) {
	if !ch.hearsReports() {
		ch.Archives.hearRelayed(m.Below, ch.Clock.Now.Mono)
	}
}

// RaiseLowWatermark ends the voting on every slot below the mark, which may be another node's word. It reports what Tend does.
func (ch *Channel) RaiseLowWatermark(mark outcome.Bookmark) (save bool) {
	from := ch.LowWatermark.Below
	if mark.Below <= from {
		return false
	}
	if ch.BeforeRise != nil {
		ch.BeforeRise(from, mark.Below)
	}
	ch.LowWatermark = mark
	var stored Slots
	for first, end := range span.Range(from, mark.Below).Minus(ch.Archives.Proof().Twice).Ranges() {
		for _, t := range ch.Tracks {
			setAsideUndecided(t, first, end)
			stored = stored.Union(ch.spansDecided(t, first, end))
		}
		stored = stored.Union(ch.spansSuspected(first, end))
	}
	for _, t := range ch.Tracks {
		t.RememberGaps(from, mark.Below)
		t.Close(0, mark.Below)
	}
	ch.expire(ch.Archives.raise(from, mark.Below, stored))
	return true
}

// setAsideUndecided keeps the undecided copies of [from, to). Any may be the chosen one, and this store will never learn which.
func setAsideUndecided(t *slots.Track, from, to timeline.Slot) {
	for r := range t.Ranges(from, to) {
		for _, c := range r.Val.Copies() {
			if !c.IsGap() {
				t.Suspect(r.From, c)
			}
		}
	}
}

// spansDecided returns the spans of the outcomes in [from, to). Those of gaps count, since no playlist can cross a span that nobody knows.
func (ch *Channel) spansDecided(t *slots.Track, from, to timeline.Slot) (spans Slots) {
	for _, e := range t.Ledger().Within(from, to) {
		if !spans.Has(e.To - 1) {
			spans = spans.Union(ch.spansOver(e.From, min(e.To, to)))
		}
	}
	return spans
}

// spansSuspected returns the spans of the suspects in [from, to).
func (ch *Channel) spansSuspected(from, to timeline.Slot) (spans Slots) {
	for _, c := range ch.Suspects.All() {
		if c.Track.Channel == ch.Channel && from <= c.Slot && c.Slot < to && !c.Track.IsGap(c.Slot) && !spans.Has(c.Slot) {
			spans = spans.Union(ch.spansOver(c.Slot, c.Slot+1))
		}
	}
	return spans
}

// spansOver returns the slots whose outcomes an archive needs to record [from, to). No archive records a channel that the plan lacks.
func (ch *Channel) spansOver(from, to timeline.Slot) Slots {
	if ch.Cfg == nil {
		return span.Range(from, to)
	}
	length := ch.Cfg.Slots(ch.Cluster.ArchiveSpan)
	return span.Range(ch.SpanOf(from)*length, (ch.SpanOf(to-1)+1)*length)
}

// expire drops some slots' outcomes and copies. Their files go only once that is durable.
func (ch *Channel) expire(expired Slots) {
	for from, to := range expired.Ranges() {
		for _, t := range ch.Tracks {
			t.Expire(from, to)
		}
	}
	ch.disk.saveArchives()
}
