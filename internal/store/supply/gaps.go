package supply

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/gaprule"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// This file turns the three sites' statuses into what package gaprule is given. It reads none of their hints.

type progress = gaprule.Progress

// Statuses returns what the three voters of slot n have stated, as it bears on that slot of the track.
func (t *Track) Statuses(n timeline.Slot) (all [outcome.Sites]gaprule.Status) {
	ch := t.ch
	for site, p := range ch.MembershipAt(n).Peers {
		if p != nil {
			all[site] = gaprule.Status{Encoder: ch.StatedBy(p).Encoder, Disk: p.Fullness, SlowDisk: p.SlowDisk(), Track: t.progressOf(p)}
		}
	}
	all[ch.Site] = gaprule.Status{Encoder: ch.encoderState(), Disk: ch.Room.Fullness, SlowDisk: ch.Self.SlowDisk()}
	return all
}

// progressOf returns how far p's encoder has got with the track. A site that has not said may be bringing it.
func (t *Track) progressOf(p *health.Peer) progress {
	ch := t.ch
	ps := ch.statusOf(p)
	var known progress
	if ps != nil && ps.stated.Serial != 0 {
		ch.keepUp(ps)
		known = t.progressAt(ps)
	}
	if !ps.current() && !ch.Cfg.IsCutByCluster() {
		heardAt := ch.Now() - ch.Clock.RanSince(p.PromptAt)
		known.Until = max(known.Until, t.cuesProgress(wire.TrackStatus{Steady: true}, heardAt, heardAt).Until)
	}
	return known
}

// progressAt returns the track's progress by all that a peer has stated.
func (t *Track) progressAt(ps *peerStatus) (known progress) {
	i := int(t.Index)
	if i < len(ps.stated.Tracks) {
		known = t.cuesProgress(ps.stated.Tracks[i], ps.there, ps.here)
	}
	if i < len(ps.earlier) {
		known.Until = max(known.Until, ps.earlier[i].Until)
	}
	return known
}

// LiveIsLate reports whether live has broken promise 5 on a slot that this site has, on its disk or at an encoder
// that says so. The pair is then not healthy, whatever slows it. Slots from before it met do not count: those are its backlog.
// Nor is it healthy just after this site's encoder has stalled. The third site's may have too, and be a moment behind.
func (ch *Channel) LiveIsLate() bool {
	if ch.Clock.RanSince(ch.progressSource.backAt) < policy.Comeback {
		return true
	}
	together, _ := ch.Together()
	from := max(ch.WindowFrom(), ch.SlotAt(ch.Now()-together)+ch.Cfg.Slots(1)+1)
	to := ch.SlotAt(ch.Now() - outcome.PauseSlots*ch.Segment)
	speaks := ch.encoderSpeaks()
	for _, t := range ch.tracks {
		if t.IsText() || from >= to {
			continue
		}
		late := t.Open().Within(from, to)
		for i := range late {
			sp := &late[i]
			if sp.Val.Own() >= slots.OwnComplete || speaks && ch.progressSource.owes(t.Index, max(sp.From, from), min(sp.To, to)) {
				return true
			}
		}
	}
	return false
}
