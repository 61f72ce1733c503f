package supply

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// Two sites decide the pictures, so those say nothing of when a slower third can have the subtitles. A site therefore
// judges its subtitles by its own pictures, and its status says whether they keep step. Peers that have none then wait
// for its word as they would for pictures. A site that has not been bringing subtitles holds nothing up, however slow it is.

// subtitlerLead is how many slots may end between a site's last subtitles and those of its next that still make the deadline.
const subtitlerLead = 2

// lags reports whether this site's own pictures and sound of slot n have yet to come, or came within policy.TextGrace.
func (ch *Channel) lags(n timeline.Slot) bool {
	late := ch.Late(n)
	return late < policy.TextGrace || late < ch.Deadline() && slices.ContainsFunc(ch.tracks, func(t *Track) bool {
		switch {
		case t.IsText():
			return false
		case t.delivered > n:
			return t.delivered == n+1 && ch.Clock.RanSince(t.deliveredAt) < policy.TextGrace
		}
		mayOwe := !ch.progressSource.heard || ch.progressSource.owes(t.Index, n, n+1) // after a start, subtitles may come before any progress report
		return mayOwe && !ch.progressSourceGone(false)
	})
}

// inStep reports whether an upload of slot n that came now would be no later than the site's pictures allow.
func (t *Track) inStep(n timeline.Slot) bool { return !t.outwaited(n, n+1) || t.ch.lags(n) }

// textOnItsWay reports whether this site's subtitles of slot n are being saved, or have kept step so far and are not yet due.
func (t *Track) textOnItsWay(n timeline.Slot) bool {
	if n <= t.begun {
		return t.Uploading(n, n+1)
	}
	return n <= t.begun+subtitlerLead && !t.incompletes.has(t.ch.Site, n) && t.ch.lags(t.begun+1)
}

// RecallSubtitles has a store that starts go on from the last subtitles that its own encoder brought.
func (t *Track) RecallSubtitles() {
	if t.ch.Cfg == nil || !t.IsText() {
		return
	}
	end := t.Reach(func(r *slots.Range) bool { return r.Own() >= slots.OwnComplete })
	for n := end - 1; n >= max(end-1-subtitlerLead, 0); n-- {
		if t.Completed(n) {
			t.begun = n
			return
		}
	}
}

// subtitled is the last subtitles that this site's encoder brought in time.
type subtitled struct {
	slot timeline.Slot
	lead time.Duration // see wire.TrackStatus
}

// noteSubtitles takes an upload that is in step with its pictures. One that has missed the deadline would hold every slot
// at the other sites, and save none. One that comes far ahead of its time says nothing of the slots between.
func (t *Track) noteSubtitles(n timeline.Slot) {
	ch, last := t.ch, &t.subtitled
	if !t.IsText() || !ch.Cfg.Trusts(ch.Site, n) || ch.Late(n) >= ch.Deadline() || n >= ch.Horizon() {
		return
	}
	// The lead has some slack, and only rises while they keep coming, so that jitter is no change of status.
	if lead := -ch.Late(n); lead > last.lead || !t.subtitlesToState().Steady {
		last.lead = lead + ch.Cfg.Duration()/8
	}
	last.slot = n
	if t.restate(); t.incompletes.has(ch.Site, n) {
		ch.restateTime() // they have come after all
	}
	ch.tellStatus()
}

// subtitlesToState is steady until the next slot's subtitles are out of step.
func (t *Track) subtitlesToState() wire.TrackStatus {
	ch, last := t.ch, t.subtitled
	next := last.slot + 1
	return wire.TrackStatus{Steady: last.slot > 0 && ch.Late(next) < ch.Deadline() && t.inStep(next), Last: last.slot, Lead: last.lead}
}

// subtitlesProgress reads a site's status, given the source's time there and here when it was last heard. It ignores
// a site whose input is so far behind that its subtitles cannot make the deadline here.
func (t *Track) subtitlesProgress(stated wire.TrackStatus, there, here time.Duration) progress {
	if here-there-stated.Lead >= t.ch.Deadline() {
		return progress{}
	}
	newest := stated.Last
	if stated.Steady {
		newest = max(newest, t.ch.SlotAt(there+stated.Lead)-1)
	}
	return progress{Brought: stated.Last, Newest: newest, Until: newest + subtitlerLead + 1}
}
