package store

import (
	"slices"

	"lockstep/internal/base/codec"
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/retention"
	"lockstep/internal/store/slots"
)

// Package retention says which slots the archives have. This file gives it their reports, moves the low watermark, and drops what expires.

func (ch *channel) hearArchived(p *health.Peer, m *wire.Archived) {
	s := ch.s
	voided := ch.archives.Hear(retention.Packager{Name: p.Name, Region: p.Place}, m, s.clock.Now.Mono)
	if voided > 0 {
		s.disk.refillDue = true
		s.log.Warn("a region no longer has the archive that it had; what that one held does not count", "region", p.Place, "channels", voided)
	}
	s.saveArchives()
	if m.Archive != 0 && ch.archives.NoteMark(m.Bookmark, ch.LowWatermark.Below) {
		ch.save()
	}
}

func (ch *channel) hearClaimed(p *health.Peer, m *wire.Claimed) {
	ch.archives.HearClaimed(retention.Packager{Name: p.Name, Region: p.Place}, m, ch.Clock.Now.Mono)
}

// followRetentions tells each channel's archives of a new plan.
func (s *Store) followRetentions() {
	for _, ch := range s.channelList {
		ch.archives.Follow(retention.Plan{Regions: s.cluster.Regions, Channel: ch.Cfg, Removed: ch.Cfg == nil && !ch.misfit})
	}
	s.saveArchives()
}

func (s *Store) saveArchives() {
	for _, unsaved := range s.disk.archives.Unsaved() {
		s.commits.Records = s.channels[unsaved.ID].appendArchives(s.commits.Records)
	}
}

func (ch *channel) appendArchives(b []byte) []byte {
	return ch.AppendRecord(b, archivesRecord, func(c *codec.Coder) { ch.archives.Write(c, ch.LowWatermark.Below) })
}

func (ch *channel) tellLowWatermark(p *health.Peer) {
	ch.Tell(p, ch.archives.Announce(ch.LowWatermark))
}

// inOneArchive reports whether a disk under pressure may count on an archive for slot n.
func (ch *channel) inOneArchive(n timeline.Slot) bool { return ch.archives.Proof().Once.Has(n) }

// inTwoArchives reports whether enough archives have slot n to stand in for every store.
func (ch *channel) inTwoArchives(n timeline.Slot) bool { return ch.archives.Proof().Twice.Has(n) }

// archivedBelow returns the slot below which the archives need no more of the stores than those have kept.
func (ch *channel) archivedBelow() timeline.Slot {
	return max(ch.archives.RecordedBelow(), ch.LowWatermark.Below)
}

// dispensableBelow returns the slot below which no recording depends on this store.
func (ch *channel) dispensableBelow() timeline.Slot {
	return span.Range(0, ch.archivedBelow()).Minus(ch.archives.Kept()).FirstMissing(0)
}

// expired reports whether slot n needs no copy at any store. The low watermark of a channel that has ended may never pass it.
func (ch *channel) expired(n timeline.Slot) bool {
	return ch.Cfg != nil && n < ch.ExpiredBelow() && ch.inTwoArchives(n)
}

// Holdings says how far each channel has come that the store has a membership on.
func (s *Store) Holdings() (all []config.Holding) {
	for _, ch := range s.channelList {
		if ch.Active() && ch.IsMember() {
			all = append(all, config.Holding{Channel: ch.Cfg.Name, Archived: ch.dispensableBelow(), Decided: ch.Top()})
		}
	}
	return all
}

// moveLowWatermark drops what is archived and older than the retention.
func (ch *channel) moveLowWatermark() {
	s := ch.s
	if ch.Cfg != nil || ch.misfit {
		ch.namedAt = s.clock.Now.Mono
	}
	if ch.IsMember() {
		ch.archives.DropRelayed()
	}
	ch.expire(ch.archives.Expire())
	ch.emptyEnded()
	// A channel may be missing from this store's plan by mistake, and still be live everywhere else.
	if ch.Cfg == nil && s.clock.Since(ch.namedAt) <= s.cluster.Retention {
		return
	}
	mark, passed := ch.archives.LastMark(ch.archives.RecordedBelow())
	if passed && ch.Cfg != nil {
		mark, passed = ch.archives.LastMark(min(mark.Below, ch.ExpiredBelow()))
	}
	if passed && ch.Cfg != nil { // this is the dearest limit to work out
		mark, passed = ch.archives.LastMark(min(mark.Below, ch.keptFrom()))
	}
	if passed {
		ch.raiseLowWatermark(mark)
	}
}

// keptFrom returns the start of the last two live windows. Their outcomes always stay, so that a packager can
// start from the stores alone.
func (ch *channel) keptFrom() timeline.Slot {
	window, recorded := ch.Window(), max(ch.archives.OnceRecordedBelow(), ch.LowWatermark.Below)
	from := max(recorded, ch.Top()) - 2*window
	for _, t := range ch.tracks {
		// After the source jumps back, the live edge is at a hole, far below the top.
		hole, _ := t.Ledger().Hole(recorded, config.Forever)
		from = min(from, ch.Cfg.SegmentStart(hole)-window)
	}
	return from
}

// askForLowWatermark lets a store free what it took under an earlier plan. Packagers report their
// archives only to the stores that their plan names, so those pass on what the reports come to.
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

// raiseLowWatermark ends the voting on every slot below the mark, which may be another node's word.
func (ch *channel) raiseLowWatermark(mark outcome.Bookmark) {
	from := ch.LowWatermark.Below
	if mark.Below <= from {
		return
	}
	ch.LowWatermark = mark
	var stored retention.Slots
	for first, end := range span.Range(from, mark.Below).Minus(ch.archives.Proof().Twice).Ranges() {
		for _, t := range ch.tracks {
			t.setAsideUndecided(first, end)
			stored = stored.Union(t.spansHeld(first, end))
		}
		stored = stored.Union(ch.spansSuspected(first, end))
	}
	for _, t := range ch.tracks {
		t.Close(0, mark.Below)
	}
	ch.expire(ch.archives.Raise(from, mark.Below, stored))
	ch.save()
}

// setAsideUndecided keeps the undecided copies of [from, to). Any may be the chosen one, and this store will never learn which.
func (t *track) setAsideUndecided(from, to timeline.Slot) {
	for _, r := range t.Open().Within(from, to) {
		for _, c := range r.Val.Copies() {
			if !c.IsGap() {
				t.Suspect(r.From, c)
			}
		}
	}
}

// spansHeld returns the spans of the decided copies in [from, to).
func (t *track) spansHeld(from, to timeline.Slot) (spans retention.Slots) {
	for _, e := range t.Ledger().Within(from, to) {
		if e.Val.Held() && !spans.Has(e.From) {
			spans = spans.Union(t.ch.spanAround(e.From))
		}
	}
	return spans
}

// spansSuspected returns the spans of the suspects in [from, to).
func (ch *channel) spansSuspected(from, to timeline.Slot) (spans retention.Slots) {
	for _, c := range ch.Suspects.All() {
		if c.Track.Channel == ch.Channel && from <= c.Slot && c.Slot < to && !c.Track.IsGap(c.Slot) && !spans.Has(c.Slot) {
			spans = spans.Union(ch.spanAround(c.Slot))
		}
	}
	return spans
}

// spanAround returns the slots whose outcomes an archive needs to record slot n. No archive records a channel that the plan lacks.
func (ch *channel) spanAround(n timeline.Slot) retention.Slots {
	if ch.Cfg == nil {
		return span.Range(n, n+1)
	}
	length := ch.Cfg.Slots(ch.s.cluster.ArchiveSpan)
	return span.Range(n-n%length, n-n%length+length)
}

// expire drops some slots' outcomes and copies. Their files go only once that is durable.
func (ch *channel) expire(expired retention.Slots) {
	for from, to := range expired.Ranges() {
		for _, t := range ch.tracks {
			t.Expire(from, to)
		}
	}
	ch.s.saveArchives()
}

// emptyEnded lets the copies of an ended channel's last windows expire, since the low watermark never passes those.
func (ch *channel) emptyEnded() {
	if ch.Active() && ch.EmptyBelow() < ch.ending.decided {
		ch.LetExpire(ch.expiredOf(ch.EmptyBelow(), ch.ending.decided))
	}
}

// expiredOf returns the slots of [from, to) that have expired.
func (ch *channel) expiredOf(from, to timeline.Slot) retention.Slots {
	return span.Range(from, min(to, ch.ExpiredBelow())).Intersect(ch.archives.Proof().Twice)
}
