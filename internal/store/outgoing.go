package store

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

// While a move is late the old store is an outgoing voter, but the site's encoder may have sent to the new one: an outside
// encoder at any time, and Lockstep's while the old one was silent. Only the new store can then say whether the site has a copy. It lends one that it has. If it
// has none, a peer tells the old store so, since the stores of a site have no link.

// sentElsewhere reports whether this store is an outgoing voter on a range, and has still to hear of the site's copies.
// It waits for the late store as for a site.
func (t *track) sentElsewhere(sp *openSpan) bool {
	ch, s := t.ch, t.ch.s
	tenure := ch.tenures[s.site].At(sp.From)
	fedHere := tenure.Store == s.name || t.sentOnlyHere(sp, tenure.From) || sp.Val.own != ownAbsent
	return !fedHere && !sp.Val.lackedElsewhere && ch.late(sp.To-1) < s.cluster.WaitForSite
}

// sentOnlyHere reports whether the site's encoder has sent a range to no other store, though the plan moved the channel
// at that slot. Lockstep's encoders say so. Of another, the only sign is that its uploads still come here.
func (t *track) sentOnlyHere(sp *openSpan, plannedMove timeline.Slot) bool {
	ch := t.ch
	from := ch.progressSource.OnlyHereFrom
	if from == 0 {
		return t.delivered > plannedMove && t.delivered >= sp.To-1
	}
	settled := ch.spokeOf(sp) && !ch.progressSource.owes(t.index, sp.From, sp.To)
	return sp.From >= from && (settled || !ch.progressSourceSilent(false))
}

// holdsUpLive reports whether time wins over the late store: a range is live and overdue, and the next slot that is
// decided has media. So another site's encoder is at work, and only this range keeps viewers from what it makes.
// Media that ends a pause may be from a backlog, which late stores take in any order, so it counts only once they have had time for the rest.
func (t *track) holdsUpLive(sp *openSpan) bool {
	ch, next := t.ch, t.ledger.Search(sp.To)
	overdue := ch.late(sp.To-1) >= ch.deadline() && ch.late(sp.From) < outcome.PauseSlots*ch.segment
	if !overdue || next == len(t.ledger) || t.ledger[next].Val.IsGap() {
		return false
	}
	e := t.ledger[next].Val
	return !e.Marks.Has(outcome.Paused) || ch.s.ranSince(e.learnedAt) >= policy.RejoinSpread
}

// lacksForOutgoing reports whether another store votes on a range of which this one will get no copy.
func (membership *membership) lacksForOutgoing(r *openRange, supply policy.Supply) bool {
	return !membership.named && supply == policy.Missing && r.copies[0].IsGap()
}

// disowned reports whether the site's encoder has said that it has nothing of a range. One that has turned to this
// store tells the outgoing voter no more, which may take it for cut off.
func (t *track) disowned(sp *openSpan) bool {
	ch := t.ch
	return ch.progressSource.From != "" && ch.spokeOf(sp) && !ch.progressSource.owes(t.index, sp.From, sp.To)
}

func (t *track) hearLack(p *peer, m *wire.Lack) {
	ch := t.ch
	if m.Site == p.site {
		ch.tell(ch.membershipAt(m.From).peers[m.Site], m)
		return
	}
	t.open.Split(m.From)
	t.open.Split(m.To)
	runs := t.open.Within(m.From, m.To)
	for i := range runs {
		if r := &runs[i].Val; m.Site == ch.s.site && (!r.lackedElsewhere || m.Disowned && !r.disownedElsewhere) {
			r.lackedElsewhere, r.disownedElsewhere = true, m.Disowned
			ch.reconsider()
		}
	}
}
