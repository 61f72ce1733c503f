package supply

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// No store can tell a dead encoder from one that is paused or cut off, so none tries: all are just silent. A silent encoder's slots are
// given up at their deadline, and what it sends later is kept as late copies. A channel may choose to wait for it instead.

func (ch *Channel) progressSourceSilent(old bool) bool {
	return ch.progressSource.Stalled || ch.Clock.RanSince(ch.progressSource.heardAt) >= policy.Patience(ch.Segment, old)
}

// encoderSpeaks reports whether the encoder makes its own progress reports, and has lately made one.
func (ch *Channel) encoderSpeaks() bool {
	return ch.EncoderReports() && !ch.progressSourceSilent(false)
}

// progressSourceGone reports whether the progress source has been silent for all the time that it has by default.
// An encoder may have yet to find a store that is just back.
func (ch *Channel) progressSourceGone(old bool) bool {
	return ch.progressSourceSilent(old) && !ch.Clock.JustBack() && !ch.isSilenceExcused()
}

// isSilenceExcused reports whether the silence is only a break in a backlog that the encoder has just reported, or the store
// has kept the encoder waiting. The adapter has no other reason to call it stalled on a channel that does not wait.
func (ch *Channel) isSilenceExcused() bool {
	return ch.Clock.Running() < ch.progressSource.lagsUntil || ch.progressSource.Stalled && !ch.Cfg.WaitsForEncoder()
}

// encoderGone reports whether it is no longer waited for, as far as a range goes. If the stores are overloaded, its word may be waiting in a queue.
func (t *Track) encoderGone(sp *slots.Span) bool {
	ch := t.ch
	if !ch.progressSourceGone(sp.To <= ch.LiveFrom()) || ch.AllOverloaded(sp.From) {
		return false
	}
	if t.IsText() && t.isAwaitedByChoice(sp) && ch.progressSource.owes(t.Index, sp.From, sp.To) {
		return false
	}
	mayBeKept := t.isAwaitedByChoice(sp) || t.mayBeSpooled(sp)
	return !mayBeKept || sp.Val.DisownedElsewhere || !t.isWorthWaitingFor(sp)
}

// AwaitsSilentEncoder reports whether the encoder is silent, and some of its overdue slots are waited for all the same.
func (ch *Channel) AwaitsSilentEncoder() bool {
	return !ch.IsTiebreaker(ch.Site) && ch.progressSourceSilent(false) && (ch.Cfg.WaitsForEncoder() || ch.isSilenceExcused())
}

// AwaitedFrom returns the first slot for which the channel's wait_for_encoder has not run out, if it is waiting. Each slot has the
// whole wait, so a longer silence loses only its oldest slots. Time in which the store did not run is no part of it.
func (ch *Channel) AwaitedFrom() (from timeline.Slot, isWaiting bool) {
	wait := ch.Cfg.WaitForEncoder
	if wait == 0 || !ch.progressSourceSilent(false) || ch.Clock.RanSince(ch.progressSource.heardAt) < wait {
		return 0, wait > 0
	}
	return ch.SlotAt(ch.Now() - wait), true
}

func (t *Track) isAwaitedByChoice(sp *slots.Span) bool {
	from, isWaiting := t.ch.AwaitedFrom()
	return isWaiting && sp.To > from && !t.ch.leftOutAfter(sp.To-1)
}

// leftOutAfter reports whether the channel's encoder has posted without it since slot n ended, and so has nothing of that slot.
func (ch *Channel) leftOutAfter(n timeline.Slot) bool {
	last := ch.shared.lastPost(ch.reportingEncoder())
	return last != nil && last.at > ch.progressSource.heardAt && ch.Late(n) >= ch.Clock.RanSince(last.at)
}

// reportingEncoder names the encoder that the plan has cut the channel at this site, if that makes progress reports.
func (ch *Channel) reportingEncoder() string {
	if !ch.Cfg.IsCutByCluster() {
		return ""
	}
	encoder := ch.Cluster.Encoder(ch.Site, ch.Cluster.EncoderOf(ch.Site, ch.Cfg))
	if encoder == nil || encoder.Habits.NoProgressReports { // that habit stands for an outside encoder
		return ""
	}
	return encoder.Name
}

// awaitsFirstReport reports whether a channel that waits has heard only the adapter, and only just. An encoder's uploads may
// reach a restarted store before its progress reports do, and say nothing of what else it has kept.
func (ch *Channel) awaitsFirstReport() bool {
	f := &ch.progressSource
	return ch.Cfg.WaitsForEncoder() && f.From == "" && ch.Clock.RanSince(f.firstAt) < policy.FirstProgressReport && ch.reportingEncoder() != ""
}

// isWorthWaitingFor reports whether a copy from an encoder that is away could still spare a range its gap.
// So one that has gone for good costs nothing while the others deliver.
func (t *Track) isWorthWaitingFor(sp *slots.Span) bool {
	if t.IsText() && t.ch.Lead().Decided(sp.To-1) != nil {
		return false
	}
	return sp.Val.Offering().Without(sp.Val.Me) == 0
}

// mayBeSpooled reports whether a range is from before the store's start, and may be on the disk of an encoder that has yet to
// start too. That one is waited for as an absent site is: for wait_for_site, and only if live does not need the range.
func (t *Track) mayBeSpooled(sp *slots.Span) bool {
	ch := t.ch
	if ch.progressSource.heard || !ch.awaitsStarters(sp) {
		return false
	}
	encoder := ch.reportingEncoder()
	return encoder != "" && !ch.shared.hasSpoken(encoder) && t.IsAged(sp)
}
