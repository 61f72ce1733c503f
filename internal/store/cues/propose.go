package cues

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/cue"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/store/slots"
)

// CuesOf returns the breaks that this store proposes with a range.
func (ch *Channel) CuesOf(t *slots.Track, sp *slots.Span) outcome.Cues {
	if !t.IsLead() {
		return outcome.Cues{}
	}
	ch.settleLateCues()
	fixed := ch.decidedAround(sp)
	ch.LearnCues(fixed.Before) // after a start, the ledger is all that it knows
	if ch.LearnCues(fixed.After); ch.cues == nil {
		return outcome.Cues{}
	}
	ch.addVotes(&fixed, sp)
	ch.cues.Follow(cue.TurnsOf(ch.Cfg, ch.anchors))
	ch.cues.Await(ch.anchors.Slips())
	to := ch.Cfg.Segment.Times(sp.To)
	own := ch.cues.Propose(ch.Cfg.Segment.Times(sp.From), to, fixed)
	isAccounted := ch.gate.Writes(outcome.Accounted)
	if isAccounted {
		own = ch.cues.WithNesting(own, fixed)
	}
	switch {
	case fixed.Next == 0 && ch.gate.Writes(outcome.Recorded):
		return ch.cues.Announce(own, to)
	case isAccounted:
		return ch.cues.AnnounceBetween(own, to, fixed)
	}
	return own
}

// WithLeadIn adds to the breaks of a slot that opens a short window those that were decided for the segment before that window.
func (ch *Channel) WithLeadIn(own outcome.Cues, edge timeline.Slot) outcome.Cues {
	ledger, to := ch.Lead().Ledger(), ch.Cfg.ShortWindowFrom(edge)
	from := to - ch.Cfg.LeadIn()
	if start, end := ledger.Hole(from, to); start < end || !ch.gate.Writes(outcome.Recorded) {
		return own
	}
	var leadIn outcome.Cues
	for _, e := range ledger.Within(from, to) {
		leadIn = cue.Merge(leadIn, e.Val.Cues)
	}
	return cue.WithLeadIn(own, leadIn, ch.Cfg.Segment.Times(to))
}

func (ch *Channel) decidedAround(sp *slots.Span) (fixed cue.Neighbours) {
	ledger, at := ch.Lead().Ledger(), ch.Cfg.Segment.Times
	i := ledger.Search(sp.From)
	if i > 0 {
		fixed.Before, fixed.Settled = ledger[i-1].Val.Cues, at(ledger[i-1].To)
	}
	if i < len(ledger) {
		fixed.After, fixed.Next, fixed.Live = ledger[i].Val.Cues, at(ledger[i].From), at(ledger[len(ledger)-1].To)
	}
	return fixed
}

// addVotes takes a nearer slot for fixed if some site has voted on it, since it may have been decided without this store's knowing.
func (ch *Channel) addVotes(fixed *cue.Neighbours, sp *slots.Span) {
	open, at := ch.Lead().Open(), ch.Cfg.Segment.Times
	for i := open.Search(sp.From) - 1; i >= 0 && at(open[i].To) > fixed.Settled; i-- {
		if cues, voted := lastVote(&open[i].Val); voted {
			fixed.Before, fixed.Settled = cues, at(open[i].To)
		}
	}
	for i := open.Search(sp.To); i < len(open) && (fixed.Next == 0 || at(open[i].From) < fixed.Next); i++ {
		if cues, voted := lastVote(&open[i].Val); voted {
			fixed.After, fixed.Next, fixed.Live = cues, at(open[i].From), max(fixed.Live, at(open[i].To))
		}
	}
}

// lastVote counts two matching offers as one, since either site votes as it sees them.
func lastVote(r *slots.Range) (cues outcome.Cues, voted bool) {
	var ballot paxos.Ballot
	for site := range r.Records {
		if record := &r.Records[site]; record.Voted && (!voted || record.VotedIn > ballot) {
			cues, voted, ballot = record.Vote.Cues, true, record.VotedIn
		}
	}
	for site := range r.Records {
		if record := &r.Records[site]; !voted && record.Offered() && record.Offer == r.Records[(site+1)%outcome.Sites].Offer {
			return record.Offer.Cues, true
		}
	}
	return cues, voted
}
