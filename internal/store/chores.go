package store

import (
	"slices"
	"time"

	"lockstep/internal/store/agenda"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// tend does a channel's chores if they are due, and plans the next. A steady channel that has decided all that has ended needs
// them once in a slot. In between, a look finds that it still is so, and prepares the next slot.
func (ch *channel) tend(now time.Duration) {
	stale := ch.Due.Stale(agenda.Live)
	if stale {
		ch.settlesAt = now + policy.Settle
	}
	isDue := stale || now >= ch.Due.ChoresAt
	if isDue || now >= ch.lookAt {
		if isDue || !ch.isAtRest() {
			ch.chores()
			ch.Due.ChoresAt = now + ch.untilChores()
		} else if ch.slotToStream() != ch.ordered {
			ch.formats.SendNextRecord()
			ch.subscribe()
		}
		ch.lookAt = now + ch.untilLook()
		ch.Due.ChoresAt = max(ch.Due.ChoresAt, ch.lookAt)
	}
	ch.Due.Wake(agenda.Live, ch.lookAt)
}

// steadyFor returns how long the channel stays steady unless it has to reconsider, or 0 if it is not.
func (ch *channel) steadyFor() time.Duration {
	// A feed's anchors and missing keys have timers of their own, which chores run.
	if ch.Clock.Running() < ch.settlesAt || ch.Cfg.Feed != nil || ch.keys.Lacking() || !ch.voters.Steady() {
		return 0
	}
	return max(ch.supply.SteadyFor(), 0)
}

// isAtRest reports whether the channel is steady, and has decided every slot that has ended.
// One with evidence never is, since chores judge that, and it may come long after a slot is decided.
func (ch *channel) isAtRest() bool {
	if !ch.Active() || !ch.IsMember() || ch.HasOpen() || ch.comparison.HasAnyEvidence() || ch.steadyFor() == 0 {
		return false
	}
	n := ch.Slot()
	if n != ch.restsIn && !ch.LacksOutcome(ch.opened, n) {
		ch.restsIn = n
	}
	return n == ch.restsIn
}

// intoSlot returns how far the earliest site is into its slot.
func (ch *channel) intoSlot() time.Duration {
	return ch.Late(ch.SlotAt(ch.Now()+ch.Trails)-1) + ch.Trails
}

// untilChores returns how long the channel can do without chores while it is at rest.
func (ch *channel) untilChores() time.Duration {
	if !ch.Active() || !ch.IsMember() {
		return policy.IdleChores
	}
	return agenda.UntilChores(ch.intoSlot(), ch.Cfg.Duration()) - policy.Chores // the source's time jitters, so the look may come early
}

// untilLook returns how long it can do without a look.
func (ch *channel) untilLook() time.Duration {
	if !ch.Active() || !ch.IsMember() {
		return policy.IdleChores
	}
	steadyFor := ch.steadyFor()
	if steadyFor == 0 {
		return policy.Chores
	}
	wait, oldest := agenda.UntilQuietMoment(ch.intoSlot(), ch.Cfg.Duration()), ch.OverdueBelow()
	hasEnded := oldest < ch.SlotAt(ch.Now()+ch.Trails)
	if hasEnded && slices.ContainsFunc(ch.Tracks, func(t *slots.Track) bool { return t.Awaits(oldest) }) {
		wait = min(wait, ch.Deadline()-ch.Late(oldest)) // for openExpired
	}
	return max(min(wait, steadyFor), policy.Tick)
}

// chores is what a channel does whether or not it has open slots.
func (ch *channel) chores() {
	ch.moveLowWatermark()
	if !ch.Active() {
		return
	}
	ch.cues.TendCues()
	for _, b := range ch.cues.NewLateCancels() {
		ch.s.log.Warn("an ad break stays listed, since its cancel came too late", "channel", ch.Cfg.Name, "event", b.Event, "start", ch.Cfg.Epoch.Add(b.Start).UTC())
	}
	ch.tendAnchors(nil)
	ch.applyVoters(ch.voters.ReviewAbstention())
	ch.voters.AskForLegacy()
	ch.retention.AskPeers()
	ch.transfer.WatchHolders()
	if !ch.IsMember() {
		return
	}
	ch.voters.Aim()
	ch.retention.WatchRoom()
	ch.keys.Tend()
	if ahead, known := ch.sourceAhead(ch.Clock.Now); known {
		ch.formats.NoteAhead(ahead)
	}
	ch.formats.SendNextRecord()
	ch.openExpired()
	ch.routes.JudgeOwnUploads()
	ch.s.counters.Outranked += ch.comparison.Close()
	ch.routes.CompareRoutes()
	ch.supply.TendStatuses(ch.routes.Hints())
	ch.routes.ForgetRoutes()
	ch.subscribe()
	ch.voters.NoteOldest()
	for _, t := range ch.tracks {
		t.formats.ShareInit()
	}
	ch.voters.AskForEarlier(ch.retention.ArchivedBelow())
	if ch.Clock.Since(ch.askedAt) >= policy.Repeat {
		ch.askedAt = ch.Clock.Now.Mono
		ch.voters.Greet()
		ch.blackouts.Report(ch.voters.VoterSets().Last().Number, ch.voters.Stays())
		ch.cues.HearFiredCues()
		compared := ch.recall.CompareOutcomes()
		if compared {
			ch.save()
		}
		ch.applyVoters(ch.voters.PursueReconfiguration())
	}
	if (ch.Source.Offset - ch.savedOffset).Abs() > ch.Segment/4 {
		ch.save()
	}
}
