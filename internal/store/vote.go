package store

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/gaprule"
	"lockstep/internal/store/policy"
)

// hearPart answers for the slots that are decided, and takes the peer's record for the rest.
func (t *track) hearPart(p *peer, m *wire.Part) {
	ch := t.ch
	from, to := max(m.From, ch.lowWatermark.Below), min(m.To, t.horizon())
	if m.Record.Voted {
		to = min(m.To, ch.cfg.End)
	} else if stage := m.Record.Stage; to < m.To && (stage == paxos.NoCopy || stage == paxos.GivenUp) {
		// The peer's clock is ahead, and it may remember a stage from when this one's was too.
		ch.tell(p, &wire.Part{Track: t.index, From: max(m.From, to), To: m.To, VoterSet: m.VoterSet})
	}
	if m.From < ch.lowWatermark.Below {
		ch.tell(p, &wire.LowWatermark{Bookmark: ch.lowWatermark})
	}
	// Outcomes alone would never tell a store that it has been replaced.
	if m.To > ch.lowWatermark.Below && ch.membershipAt(m.To-1).voterSet != m.VoterSet {
		ch.remindOfVoterSets(p)
	}
	live := ch.liveFrom()
	old := from < live
	for budget := wire.MaxRows; from < to && budget > 0 && ch.active(); {
		if e := t.ledger.At(from); e == nil {
			if from = t.hearRecord(p, from, to, m); from <= live {
				budget -= wire.MaxRows / oldRanges
			}
		} else if crossed := e.Val.learnedAt > max(p.heardUs, p.liveSince); crossed {
			from = e.To // the outcome is on its way there
		} else if old && p.next.Crowded() {
			return
		} else {
			end := min(e.To, to)
			ch.tell(p, &wire.Outcome{Track: t.index, From: from, To: end, Choice: e.Val.Choice})
			from, budget = end, budget-1
		}
	}
}

// hearRecord takes a peer's record for some undecided slots from n on, and returns where it stopped.
func (t *track) hearRecord(p *peer, n, limit timeline.Slot, m *wire.Part) timeline.Slot {
	ch, record := t.ch, m.Record
	membership := ch.membershipAt(n)
	seated := membership.peers[p.site] == p && membership.voterSet == m.VoterSet
	blank, open := record == paxos.Record{}, t.open.At(n)
	if membership.voterSet != m.VoterSet || !seated && !blank {
		ch.remindOfVoterSets(p)
	}
	saysNothing := !seated || blank && (open == nil || open.Val.Records[p.site].Stage == paxos.Waiting)
	if !membership.mine || saysNothing && m.Lent.IsGap() {
		_, end := t.ledger.Hole(n, min(limit, membership.to))
		return end
	}
	r := t.rangeAt(n, limit)
	end, before, lentBefore, wasDistrusted := r.To, r.Val.Records[p.site], r.Val.Lent[p.site], t.distrusted(&r.Val, n)
	r.Val.dropForgotten(membership)
	heard := t.screen(&r.Val, p.site, *m)
	if r.Val.hearLoan(p, heard.Lent); !seated {
		t.step(r)
		return end
	}
	if record = heard.Record; !blank { // a mere question may say nothing of the sender's file
		r.Val.regard.hear(p.site, m.Distrusts)
		r.Val.plan = newer(r.Val.plan, m.Plan)
	}
	if record.Offered() {
		t.compare(r.Val.ownValue, record.Offer.Value, r.Val.Mine().Offered())
	}
	if record.Offered() && !before.Offered() {
		t.wantInit(n, record.Offer.Value) // so that it is here before the bytes are
	}
	r.Val.Hear(p.site, record)
	t.noteOfferedFlaws(p.site, r)
	// A stage can go back, with the peer's clock or after a recovery. It binds no vote.
	r.Val.Records[p.site].Stage, r.Val.Lost[p.site] = record.Stage, m.Lost
	// Repeats may be seconds apart, which is too slow for a peer that is heading for a gap. An answer
	// may be lost, so while both peers are, and could agree on one, each is answered every time.
	atRisk := record.Stage > before.Stage && !record.Offered() || r.Val.PeersEmpty()
	if atRisk && r.Val.Mine().Offered() && ch.s.ranSince(r.Val.toldAt[p.site]) >= policy.Repeat {
		t.tellPart(p, r)
	}
	// After an outage most messages are repeats. An old range may be out of play here, and in play there.
	news := r.Val.Records[p.site] != before || heard.Lent != lentBefore || t.distrusted(&r.Val, n) != wasDistrusted
	if news || n < ch.liveFrom() {
		if n < ch.liveFrom() && r.Val.Mine() != (paxos.Record{}) && ch.s.mayLack(p, &r.Val) && !p.next.Crowded() {
			t.tellPart(p, r)
		}
		t.step(r)
	}
	return end
}

// hearLoan notes a copy that a store lends, or no longer does. It need not be its site's voter.
func (r *openRange) hearLoan(p *peer, lent outcome.Value) {
	if !lent.IsGap() || r.lenders[p.site] == p {
		r.Lent[p.site], r.lenders[p.site] = lent, p
	}
}

// lacksOffered reports whether the copy that this site offered has gone bad. It cannot offer any other that it has, so it lends that.
func (r *openRange) lacksOffered() bool {
	mine := r.Mine()
	return mine.Offered() && !slices.ContainsFunc(r.copies[:], func(c Copy) bool { return c.Value == mine.Offer.Value })
}

// dropForgotten clears what a peer said before it lost state. After a recovery it offers and votes
// afresh, so its old word and its new could open one ballot for two values.
func (r *openRange) dropForgotten(membership *membership) {
	for site, p := range membership.peers {
		if p != nil && r.heardIn[site] != p.stamp.Incarnation {
			r.heardIn[site], r.Records[site] = p.stamp.Incarnation, paxos.Record{}
		}
	}
}

// step makes the site's moves in a range, and then records and tells them. The range may be gone after.
func (t *track) step(sp *openSpan) {
	ch, s, r := t.ch, t.ch.s, &sp.Val
	if t != ch.lead() {
		defer ch.stepAwaitingCues(sp.From)
	}
	membership := ch.membershipAt(sp.From)
	r.dropForgotten(membership)
	before, spared, scene := r.Mine(), r.Spared, t.scene(sp)
	role, _ := ch.roleAt(sp.From)
	var wanted policy.Fetch
	var fetches bool
	r.cuesDue = role == voter && t.awaitsCues(sp)
	switch role {
	case voter:
		if t.awaitsSkips(sp) {
			scene.Due = scene.Now + policy.Tick
			break
		}
		if scene.CuesDue = r.cuesDue; r.cuesDue {
			scene.Due = min(scene.Due, scene.Now+policy.Chores) // nothing says when a track is no longer pending
		}
		if r.keptBack() {
			break
		}
		wanted, fetches = r.Step(&scene)
		if !t.isText() { // late subtitles say nothing of a site's pictures
			ch.eject(r.Tardy, &scene.Sites)
		}
	case abstainer:
		r.Hear(r.Me, paxos.Record{Stage: paxos.Abstains})
	case learner:
		if s.vouched && membership.member && sp.From < ch.closedFrom() {
			wanted, fetches = r.StepAhead(&scene)
		}
	}
	if fetches {
		t.fetch(sp, wanted, &scene)
	}
	mine := r.Mine()
	if mine.Promised > 0 && before.Promised == 0 {
		s.counters.Ballots += sp.To - sp.From
	}
	if mine.Voted {
		t.clear = max(t.clear, sp.To)
		t.holdNamed(nil, mine.Vote.Names) // if it is this store's own proposal, from the record
	}
	if choice, ok := r.Decided(); ok {
		t.decide(sp.From, sp.To, choice)
		return
	}
	if mine != before && mine.Binding() || r.Spared != spared {
		t.saveRange(sp)
	}
	lends := (role != voter || r.keptBack() && r.atRisk(&scene) || r.lacksOffered()) && !r.copies[0].IsGap()
	news := mine != before || lends != r.lent || role != r.role && mine != paxos.Record{}
	news = news || membership.lacksForOutgoing(r, scene.Own) && r.supply != scene.Own
	if lost := r.lacksOffered() && (lends || scene.Own == policy.Missing); lost != r.Lost[r.Me] {
		r.Lost[r.Me], news = lost, true
	}
	r.role, r.lent, r.supply, r.dueAt = role, lends, scene.Own, scene.Due
	for _, p := range membership.peers {
		switch {
		case p == nil:
		case r.toldAt[p.site] == never && !news && (!scene.Overdue || scene.Own == policy.Arriving):
			r.toldAt[p.site] = scene.Now // there is nothing to tell yet, and no need to ask
		case news || s.live(p) && r.toldAt[p.site] < p.liveSince:
			t.tellPart(p, sp)
		}
	}
	if scene.Old {
		ch.wake(oldSlots, r.dueAt)
	} else {
		ch.wake(liveSlots, r.dueAt)
	}
}

// scene gathers what the policy needs to know of a range.
func (t *track) scene(sp *openSpan) policy.Scene {
	ch, s, last := t.ch, t.ch.s, sp.To-1
	now, late := s.running(), ch.late(last)
	scene := policy.Scene{
		Now: now, Due: now + policy.Recheck,
		Segment: ch.segment, RepairAfter: s.cluster.RepairAfter, WaitForSite: s.cluster.WaitForSite,
		Sites: t.sites(sp.From), Own: t.supply(sp), Marks: t.marksAt(&sp.Val, last) | t.resumeMarks(sp), Cues: t.cuesOf(sp),
		Slot: gaprule.Slot{Number: sp.From, Late: ch.late(sp.From), Overdue: late >= ch.deadline()}, Old: last < ch.liveFrom(),
		Paused: t.awaits(last - ch.cfg.Slots(outcome.PauseSlots)),
	}
	if late >= ch.segment/2 && ch.allOverloaded(sp.From) {
		scene.OverloadedAfter()
	}
	if late >= ch.segment {
		ch.markFetchFailing(&scene.Sites, sp.From)
	}
	t.present(sp, &scene)
	scene.Rank()
	ch.noteFlows(&scene, sp.From)
	t.noteRoom(sp, &scene)
	for site, p := range sp.Val.lenders {
		scene.Peers[site].Lends = s.live(p)
	}
	scene.Held, scene.InLine = t.usable(sp), sp.Val.queued[catchUpFetch]
	scene.Unmatched = t.unmatched(&scene.Sites)
	scene.OnStandby = s.cluster.Standby
	scene.Aged = last < ch.windowFrom() && !t.holdsUpPeriod(sp)
	scene.Witnessed = scene.Aged && t.inDropOut(sp.From, sp.To)
	scene.Passed = scene.Late <= -ch.cfg.Duration() && t.mediaEnd(sp.To) > sp.To
	ahead := min(-scene.Late, ch.cfg.Segment.Times(sp.From+1)-ch.hostNow())
	scene.Early = ahead > ch.segment && !scene.Passed && !t.isText() // subtitles may be made in advance
	leasedFor := ch.leasedFor(last)
	scene.Leased = leasedFor > 0
	for _, in := range [...]time.Duration{leasedFor, ch.shortFrom() - late, ch.deadline() - late} {
		if in > 0 {
			scene.Due = min(scene.Due, now+in)
		}
	}
	t.hurryText(sp, &scene)
	if scene.Own == policy.Missing || scene.Subtitles || sp.Val.Mine().Stage >= paxos.NoCopy {
		scene.Statuses = t.statuses(sp.From)
		scene.LiveIsLate = scene.Overdue && !scene.Aged && !scene.Unpaired && ch.liveIsLate()
	}
	return scene
}
