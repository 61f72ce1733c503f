package supply

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// While a move is late the old store is an outgoing voter, but the site's encoder may have sent to the new one: an outside
// encoder at any time, and Lockstep's while the old one was silent. Only the new store can then say whether the site has a copy. It lends one that it has. If it
// has none, a peer tells the old store so, since the stores of a site have no link.

// sentElsewhere reports whether this store is an outgoing voter on a range, and has still to hear of the site's copies.
// It waits for the late store as for a site.
func (t *Track) sentElsewhere(sp *slots.Span) bool {
	ch := t.ch
	tenure := ch.Tenures[ch.Site].At(sp.From)
	fedHere := tenure.Store == ch.Store || t.sentOnlyHere(sp, tenure.From) || sp.Val.Own() != slots.OwnAbsent
	return !fedHere && !sp.Val.LackedElsewhere && ch.Late(sp.To-1) < ch.Cluster.WaitForSite
}

// sentOnlyHere reports whether the site's encoder has sent a range to no other store, though the plan moved the channel
// at that slot. Lockstep's encoders say so. Of another, the only sign is that its uploads still come here.
func (t *Track) sentOnlyHere(sp *slots.Span, plannedMove timeline.Slot) bool {
	ch := t.ch
	from := ch.progressSource.OnlyHereFrom
	if from == 0 {
		return t.delivered > plannedMove && t.delivered >= sp.To-1
	}
	settled := ch.spokeOf(sp) && !ch.progressSource.owes(t.Index, sp.From, sp.To)
	return sp.From >= from && (settled || !ch.progressSourceSilent(false))
}

// blocksLive reports whether time wins over the late store: a range is live and overdue, and the next slot that is
// decided has media. So another site's encoder is at work, and only this range keeps viewers from what it makes.
// Media that ends a pause may be from a backlog, which late stores take in any order, so it counts only once they have had time for the rest.
func (t *Track) blocksLive(sp *slots.Span) bool {
	ch, next := t.ch, t.Ledger().Search(sp.To)
	overdue := ch.Late(sp.To-1) >= ch.Deadline() && ch.Late(sp.From) < outcome.PauseSlots*ch.Segment
	if !overdue || next == len(t.Ledger()) || t.Ledger()[next].Val.IsGap() {
		return false
	}
	e := t.Ledger()[next].Val
	return !e.Marks.Has(outcome.Paused) || ch.Clock.RanSince(e.LearnedAt()) >= policy.RejoinSpread
}

// Disowned reports whether the site's encoder has said that it has nothing of a range. One that has turned to this
// store tells the outgoing voter no more, which may take it for cut off.
func (t *Track) Disowned(sp *slots.Span) bool {
	ch := t.ch
	return ch.EncoderReports() && ch.spokeOf(sp) && !ch.progressSource.owes(t.Index, sp.From, sp.To) && !t.comesFromFormer(sp)
}

// HearLack takes word that a site's new store has no copy, or passes that on to the site's outgoing voter.
func (t *Track) HearLack(p *health.Peer, m *wire.Lack) {
	ch := t.ch
	if m.Site == p.Site {
		ch.Tell(ch.MembershipAt(m.From).Peers[m.Site], m)
		return
	}
	runs := t.Isolate(m.From, m.To)
	for i := range runs {
		if r := &runs[i].Val; m.Site == ch.Site && (!r.LackedElsewhere || m.Disowned && !r.DisownedElsewhere) {
			r.LackedElsewhere, r.DisownedElsewhere = true, m.Disowned
			ch.Reconsider()
		}
	}
}
