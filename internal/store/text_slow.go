package store

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

// Two sites decide the pictures, so those say nothing of when a slower third can have the subtitles. A site therefore
// judges its subtitles by its own pictures, and tells its peers while they keep step. Peers that have none then wait
// for its word as they would for pictures. A site that has not been bringing subtitles holds nothing up, however slow it is.

// subtitlerLead is how many slots may end between a site's last subtitles and those of its next that still make the deadline.
const subtitlerLead = 2

// lags reports whether this site's own pictures and sound of slot n have yet to come, or came within policy.TextGrace.
func (ch *channel) lags(n timeline.Slot) bool {
	late := ch.late(n)
	return late < policy.TextGrace || late < ch.deadline() && slices.ContainsFunc(ch.tracks, func(t *track) bool {
		switch {
		case t.isText():
			return false
		case t.delivered > n:
			return t.delivered == n+1 && ch.s.ranSince(t.deliveredAt) < policy.TextGrace
		}
		mayOwe := !ch.progressSource.heard || ch.progressSource.owes(t.index, n, n+1) // after a start, subtitles may come before any progress report
		return mayOwe && !ch.progressSourceGone(false)
	})
}

// inStep reports whether an upload of slot n that came now would be no later than the site's pictures allow.
func (t *track) inStep(n timeline.Slot) bool { return !t.outwaited(n, n+1) || t.ch.lags(n) }

// textOnItsWay reports whether this site's subtitles of slot n are being saved, or have kept step so far and are not yet due.
func (t *track) textOnItsWay(n timeline.Slot) bool {
	if n <= t.begun {
		return t.uploading(n, n+1)
	}
	return n <= t.begun+subtitlerLead && !t.incompletes.has(t.ch.s.site, n) && t.ch.lags(t.begun+1)
}

// recallSubtitles has a store that starts go on from the last subtitles that its own encoder brought.
func (t *track) recallSubtitles() {
	if t.ch.cfg == nil || !t.isText() {
		return
	}
	end := t.reach(func(r *openRange) bool { return r.own >= ownComplete })
	for n := end - 1; n >= max(end-1-subtitlerLead, 0); n-- {
		if t.completed(n) {
			t.begun = n
			return
		}
	}
}

func (t *track) tellSubtitled(n timeline.Slot) {
	if ch := t.ch; t.isText() && ch.cfg.Trusts(ch.s.site, n) {
		for _, p := range ch.membershipAt(n).peers {
			ch.tell(p, &wire.Subtitled{Track: t.index, Slot: n})
		}
	}
}

// hearSubtitled ignores a site that is too slow to make the deadline: it would hold every slot, and save none.
// Subtitles that come far ahead of their time say nothing of the slots between.
func (t *track) hearSubtitled(site outcome.Site, n timeline.Slot) {
	if t.ch.late(n) < t.ch.deadline() && n < t.ch.horizon() {
		t.subtitled[site] = n
	}
}

// awaitsSubtitler reports whether a site may yet bring the only subtitles of a range. Its word that they have come
// outweighs its forecast that they would be short.
func (t *track) awaitsSubtitler(sp *openSpan, site outcome.Site) bool {
	expected := sp.From <= t.subtitled[site]+subtitlerLead && !t.incompletes.has(site, sp.From)
	return (expected || sp.From <= t.subtitled[site]) && !sp.Val.hasMedia()
}

// awaitsAbsentSubtitler reports whether a site that is out of reach probably has the only subtitles of a live range, on its
// disk or at its encoder: it outlived the slot, or was the only one to bring the last. It may only be restarting.
func (t *track) awaitsAbsentSubtitler(sp *openSpan, site outcome.Site, scene *policy.Scene) bool {
	if site == sp.Val.Me || scene.Peers[site].Live || scene.Aged || !t.awaitsSubtitler(sp, site) {
		return false
	}
	alone := t.subtitled[site] > max(t.begun, t.subtitled[sp.Val.Third(site)])
	outlived := scene.Peers[site].Unheard < scene.Late+policy.Suspect // it may have died just before its next heartbeat
	return alone || outlived || sp.From <= t.subtitled[site]
}
