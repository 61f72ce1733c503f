package store

import (
	"time"

	"lockstep/internal/agreement"
	"lockstep/internal/outcome"
	"lockstep/internal/span"
	"lockstep/internal/timeline"
	"lockstep/internal/wire"
)

const (
	// backlogRuns is how many of a track's runs below the live window are worked on at once.
	backlogRuns = 16
	// maxStepGap is the longest that an open run in play goes without a step.
	maxStepGap = 100 * time.Millisecond
)

// hearPart answers for the slots that are decided, and takes the peer's record for the rest.
func (t *track) hearPart(p *peer, m *wire.Part) {
	ch := t.ch
	from, to := max(m.From, ch.floor.Below), min(m.To, t.horizon())
	if m.Record.Voted {
		to = min(m.To, ch.cfg.End)
	} else if stage := m.Record.Stage; to < m.To && (stage == agreement.NoCopy || stage == agreement.GivenUp) {
		// The peer's clock is ahead, and it may remember a stage from when this one's was too.
		ch.tell(p, &wire.Part{Track: t.index, From: max(m.From, to), To: m.To})
	}
	switch {
	case m.From == wire.InitSlot && t.inits.decided != nil:
		t.tellInit(p)
		return
	case m.From == wire.InitSlot:
		from, to = wire.InitSlot, wire.InitSlot+1
	case m.From < ch.floor.Below:
		ch.tell(p, &wire.Floor{Mark: ch.floor})
	}
	live := ch.liveFrom()
	backlog := from != wire.InitSlot && from < live
	if backlog && m.Record != (agreement.Record{}) {
		t.busyAt[p.site] = ch.s.now.Mono
	}
	for budget := wire.MaxRows; from < to && budget > 0 && ch.active(); {
		if e := t.ledger.At(from); e == nil {
			if from = t.hearRecord(p, from, to, m.Record); from <= live {
				budget -= wire.MaxRows / backlogRuns
			}
		} else if backlog && p.next.Crowded() {
			return
		} else {
			end := min(e.To, to)
			ch.tell(p, &wire.Outcome{Track: t.index, From: from, To: end, Choice: e.Val.Choice})
			from, budget = end, budget-1
		}
	}
}

// hearRecord takes a peer's record for some undecided slots from n on, and returns where it stopped.
func (t *track) hearRecord(p *peer, n, limit timeline.Slot, record agreement.Record) timeline.Slot {
	ch := t.ch
	seat := ch.seatAt(n)
	seated, fenceEnd := ch.dealsWith(p, n)
	blank := record == agreement.Record{}
	if open := t.open.At(n); !seat.mine || !seated || blank && (open == nil || open.Val.Records[p.site].Stage == agreement.Waiting) {
		if ch.grants.At(n) != nil && !seated && !blank {
			ch.tell(p, &wire.Unseated{Slot: n})
		}
		_, end := t.ledger.Hole(n, min(limit, seat.to, fenceEnd))
		return end
	}
	r := t.runAt(n, min(limit, fenceEnd))
	end, before := r.To, r.Val.Records[p.site]
	r.Val.dropForgotten(seat)
	if r.Val.Lent[p.site] = (outcome.Value{}); record.Stage == agreement.Abstains {
		// It may have offered something else before it forgot, so this must not count as its offer.
		r.Val.Lent[p.site], record.Offer = record.Offer.Value, outcome.Decree{}
	}
	r.Val.Hear(p.site, record)
	// A stage can go back, with the peer's clock or after a recovery. It binds no vote.
	r.Val.Records[p.site].Stage = record.Stage
	// Repeats may be seconds apart, which is too slow for a peer that is heading for a gap. An answer
	// may be lost, so while both peers are, and could agree on one, each is answered every time.
	atRisk := record.Stage > before.Stage && !record.Offered() || r.Val.PeersEmpty()
	answer := atRisk && r.Val.Mine().Offered() && ch.s.since(r.Val.sentAt) >= resendEvery
	if answer {
		r.Val.sentAt = never
	}
	// After an outage most messages are repeats. The sweep reaches every live run, but not every old one.
	if answer || r.Val.Records[p.site] != before || n < ch.liveFrom() {
		t.step(r)
	}
	return end
}

// dropForgotten clears what a peer said before it forgot. After a recovery it offers and votes
// afresh, so its old word and its new could open one ballot for two values.
func (r *run) dropForgotten(seat *seat) {
	for site, p := range seat.peers {
		if p != nil && r.heardIn[site] != p.stamp.Incarnation {
			r.heardIn[site], r.Records[site] = p.stamp.Incarnation, agreement.Record{}
		}
	}
}

// step makes the site's moves in a run, and then records and tells them. The run may be gone after.
func (t *track) step(sp *span.Span[run]) {
	ch, s, r := t.ch, t.ch.s, &sp.Val
	r.dropForgotten(ch.seatAt(sp.From))
	before := r.Mine()
	role, _ := ch.roleAt(sp.From)
	switch role {
	case voter:
		t.contest(sp)
	case abstainer:
		r.Hear(r.Me, agreement.Record{Stage: agreement.Abstains})
	case learner:
		t.fetchAhead(sp)
	}
	mine := r.Mine()
	if mine.Promised > 0 && before.Promised == 0 {
		s.counters.Ballots += sp.To - sp.From
	}
	if mine.Voted {
		t.clear = max(t.clear, sp.To)
	}
	if choice, ok := r.Decided(); ok && t.decide(sp.From, sp.To, choice) {
		return
	}
	changed := mine != before
	if changed && mine.Binding() {
		t.saveRun(sp)
	}
	r.stepAt = s.now.Mono + min(r.Quiet(s.now.Mono)/8, maxStepGap)
	if changed || t.repeatDue(sp) {
		switch role {
		case learner:
			mine = agreement.Record{}
		case abstainer:
			mine.Offer = outcome.Decree{Value: r.copies[0].Value}
		case voter:
		}
		r.sentAt = s.now.Mono
		t.tellPart(sp, mine, changed)
	}
}

func (t *track) contest(sp *span.Span[run]) {
	scene := t.scene(sp)
	wanted, ok := sp.Val.Step(&scene)
	switch {
	case !ok:
	case sp.From != wire.InitSlot:
		t.fetch(sp, wanted, scene.Backlog)
	case t.adoptInit(sp, wanted.Value):
		t.contest(sp)
	}
}

func (t *track) scene(sp *span.Span[run]) agreement.Scene {
	ch, s, r, last := t.ch, t.ch.s, &sp.Val, sp.To-1
	scene := agreement.Scene{
		Now: s.now.Mono, Segment: ch.segment, RepairAfter: s.cluster.RepairAfter,
		Order: s.cluster.Preference(ch.cfg, last), Peers: ch.looks(sp.From),
	}
	for site := range scene.Peers {
		scene.Peers[site].BusyAt, scene.Held[site] = t.busyAt[site], r.copies[site].Value
	}
	if sp.From == wire.InitSlot {
		if len(t.inits.heard) > 0 {
			scene.Trailing = s.since(t.inits.heardAt)
		}
		return scene
	}
	late := ch.late(last)
	scene.Late = ch.late(sp.From)
	scene.Overdue, scene.Expired = t.expiry(late, r.own != ownShort && t.awaitsResend(sp.From))
	scene.Backlog, scene.Paused = last < ch.liveFrom(), t.awaits(last-outcome.PauseSlots)
	// A copy may be ruled out long before its slot ends, but no gap is published early.
	scene.Short = (r.own == ownShort || sp.From == last && !ch.cfg.Trusts(s.site, last)) && late > -ch.segment/4
	scene.DropOut = scene.Backlog && t.inDropOut(sp.From, sp.To)
	scene.Arriving = t.uploading(sp.From, sp.To) || r.own == ownAbsent && !scene.Backlog && t.queueing(last)
	scene.Passed = scene.Late <= -ch.segment && t.mediaEnd(sp.To) > sp.To
	scene.Leased = ch.leased(last)
	return scene
}

// tellPart sends the site's record to the stores that speak for the other sites. A store that does
// not may not count it, so it is only asked for the outcome.
func (t *track) tellPart(sp *span.Span[run], mine agreement.Record, news bool) {
	for _, p := range t.ch.seatAt(sp.From).peers {
		if p == nil || !news && !t.ch.s.live(p) {
			continue
		}
		if sp.From == wire.InitSlot {
			t.tellInit(p)
		}
		for from := sp.From; from < sp.To; {
			seated, end := t.ch.dealsWith(p, from)
			part := wire.Part{Track: t.index, From: from, To: min(end, sp.To)}
			if seated {
				part.Record = mine
			}
			t.ch.tell(p, &part)
			from = part.To
		}
	}
}
