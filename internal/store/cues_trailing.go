package store

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store/paxos"
	"lockstep/internal/store/policy"
)

// An encoder that makes no statements may put a cue, or its cancel, in any track's upload, and a decided break never
// changes. So a site offers a slot of the lead track only once the slot's other tracks have come, or will not.
// No row is listed before then anyway. Subtitles are not waited for, since they wait for the lead.

// awaitsCues reports whether this site keeps its copy of a range back, since more cues for it may be on their way.
func (t *track) awaitsCues(sp *openSpan) bool {
	ch, r := t.ch, &sp.Val
	if t != ch.lead() || ch.feeder.From != "" || r.copies[0].IsGap() || r.Mine() != (paxos.Record{}) {
		return false
	}
	if !slices.ContainsFunc(ch.tracks, func(other *track) bool { return other != t && other.mayBringCues(sp.From) }) {
		return false
	}
	first, _ := ch.resuming() // a short window needs the lead's marks, and spares viewers the wait for the rest
	return sp.From > first
}

// mayBringCues reports whether slot n is still to come from this site's encoder, and no other site is known to have had it.
func (t *track) mayBringCues(n timeline.Slot) bool {
	ch := t.ch
	if t.isText() || !t.awaits(n) || !ch.cfg.Carries(int(t.index), n) {
		return false
	}
	if r := t.open.At(n); r != nil && (r.Val.own != ownAbsent || slices.ContainsFunc(r.Val.Records[:], paxos.Record.Offered)) {
		return false
	}
	return t.uploading(n, n+1) || ch.feeder.owes(t.index, n, n+1) && !ch.feederGone(n < ch.liveFrom())
}

// atRisk reports whether peers may take this site's silence for the lack of a copy. One that is kept back is then lent.
func (r *openRange) atRisk(scene *policy.Scene) bool {
	return scene.Overdue || slices.ContainsFunc(r.Records[:], func(record paxos.Record) bool { return record.Stage >= paxos.NoCopy })
}

// stepKeptBack steps the lead's slot n if that is kept back, since another track's has had news.
func (ch *channel) stepKeptBack(n timeline.Slot) {
	if sp := ch.lead().open.At(n); sp != nil && sp.Val.keptBack && ch.active() {
		ch.lead().step(sp)
	}
}
