package store

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

// An encoder that makes no progress reports may put a cue, or its cancel, in any track's upload, and a decided break never
// changes. So a site offers a slot of the lead track, or proposes its gap, only once the slot's other tracks have come to some
// site, or will not. No row is listed before then anyway. Subtitles are not waited for, since they wait for the lead.

// owing is each site's last word on what its encoder owes, this one's included.
type pendingSlots [outcome.Sites]struct {
	tracks []wire.Pending
	at     time.Duration // only this site's
}

// tellPendingSlots tells the peers which uploads may yet bring cues here, if that is news or is due again.
func (ch *channel) tellPendingSlots() {
	var tracks []wire.Pending
	if ch.progressSource.From == "" && !ch.progressSourceGone(false) {
		for i, pending := range ch.progressSource.Pending {
			if t := ch.track(uint8(i)); len(pending) > 0 && t != nil && t != ch.lead() && !t.isText() {
				tracks = append(tracks, make([]wire.Pending, i+1-len(tracks))...)
				tracks[i] = wire.Pending{From: pending[0].From, To: pending[len(pending)-1].To}
			}
		}
	}
	said := &ch.pendingSlots[ch.s.site]
	if slices.Equal(tracks, said.tracks) && (tracks == nil || ch.s.since(said.at) < policy.EjectionRepeat) {
		return
	}
	said.tracks, said.at = tracks, ch.s.now.Mono
	for _, p := range ch.membershipAt(ch.slot()).peers {
		if ch.s.live(p) {
			ch.tell(p, &wire.PendingSlots{Tracks: tracks})
		}
	}
}

// hearPendingSlots takes a peer's word. An adapter owes up to two segments past its own clock, which trails with its pictures
// if it has no sound. So a range that ends about now is counted by this site's clock. One that ends earlier is a backlog's,
// or trails by too much to be listed.
func (ch *channel) hearPendingSlots(p *peer, m *wire.PendingSlots) {
	now := ch.slot()
	for i := range m.Tracks {
		if pending := &m.Tracks[i]; pending.From < pending.To && pending.To >= now-ch.cfg.Slots(1) {
			pending.To = max(pending.To, now+ch.cfg.Slots(2))
		}
	}
	ch.pendingSlots[p.site].tracks = m.Tracks
}

// awaitsCues reports whether more cues for a range of the lead track may be on their way.
func (t *track) awaitsCues(sp *openSpan) bool {
	ch := t.ch
	if t != ch.lead() || sp.Val.Mine().Binding() {
		return false
	}
	if !slices.ContainsFunc(ch.tracks, func(other *track) bool { return other != t && other.mayBringCues(sp.From) }) {
		return false
	}
	first, _ := ch.resuming() // a short window needs the lead's marks, and spares viewers the wait for the rest
	return sp.From > first
}

// mayBringCues reports whether slot n is still to come from some site's encoder, no site is known to have had it,
// and no two have given it up.
func (t *track) mayBringCues(n timeline.Slot) bool {
	ch := t.ch
	if t.isText() || !t.awaits(n) || !ch.cfg.Carries(int(t.index), n) {
		return false
	}
	var records [outcome.Sites]paxos.Record
	own, givenUp := ownAbsent, 0
	if r := t.open.At(n); r != nil {
		records, own = r.Val.Records, r.Val.own
	}
	for _, record := range records {
		if record.Stage == paxos.GivenUp {
			givenUp++
		}
	}
	if own >= ownComplete || givenUp >= 2 || slices.ContainsFunc(records[:], paxos.Record.Offered) {
		return false
	}
	pendingHere := t.uploading(n, n+1) || ch.progressSource.owes(t.index, n, n+1) && !ch.progressSourceGone(n < ch.liveFrom())
	return own == ownAbsent && ch.progressSource.From == "" && pendingHere ||
		slices.ContainsFunc(ch.membershipAt(n).peers[:], func(p *peer) bool { return t.pendingAt(p, n) && records[p.site].Stage == paxos.Waiting })
}

// pendingAt reports whether a peer's last word was that its encoder owes slot n. That outlasts its silence: it may only be
// restarting, and then knows nothing until the next upload, which may be the one with the cue.
func (t *track) pendingAt(p *peer, n timeline.Slot) bool {
	if p == nil {
		return false
	}
	said, i := t.ch.pendingSlots[p.site], int(t.index)
	return i < len(said.tracks) && said.tracks[i].From <= n && n < said.tracks[i].To
}

// keptBack reports whether this site has a copy that it does not offer, since it waits for cues.
func (r *openRange) keptBack() bool { return r.cuesDue && !r.copies[0].IsGap() }

// atRisk reports whether peers may take this site's silence for the lack of a copy. One that is kept back is then lent.
func (r *openRange) atRisk(scene *policy.Scene) bool {
	return scene.Overdue || slices.ContainsFunc(r.Records[:], func(record paxos.Record) bool { return record.Stage >= paxos.NoCopy })
}

// stepAwaitingCues steps the lead's slot n if that waits for cues, since another track's has had news.
func (ch *channel) stepAwaitingCues(n timeline.Slot) {
	if sp := ch.lead().open.At(n); sp != nil && sp.Val.cuesDue && ch.active() {
		ch.lead().step(sp)
	}
}
