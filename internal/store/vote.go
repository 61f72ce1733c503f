package store

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/agenda"
	"lockstep/internal/store/gaprule"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/routes"
	"lockstep/internal/store/slots"
)

// hearPart answers for the slots that are decided, and takes the peer's record for the rest.
func (t *track) hearPart(p *health.Peer, m *wire.Part) {
	ch := t.ch
	from, to := max(m.From, ch.LowWatermark.Below), min(m.To, t.Horizon())
	if m.Record.Voted {
		to = min(m.To, ch.Cfg.End)
	} else if stage := m.Record.Stage; to < m.To && (stage == paxos.NoCopy || stage == paxos.GivenUp) {
		// The peer's clock is ahead, and it may remember a stage from when this one's was too.
		ch.Tell(p, &wire.Part{Track: t.Index, From: max(m.From, to), To: m.To, VoterSet: m.VoterSet})
	}
	if m.From < ch.LowWatermark.Below {
		ch.retention.TellLowWatermark(p)
	}
	// Outcomes alone would never tell a store that it has been replaced.
	if m.To > ch.LowWatermark.Below && ch.MembershipAt(m.To-1).VoterSet != m.VoterSet {
		ch.voters.RemindOfVoterSets(p)
	}
	live := ch.LiveFrom()
	old := from < live
	for budget := wire.MaxRows; from < to && budget > 0 && ch.Active(); {
		if e := t.Ledger().At(from); e == nil {
			if from = t.hearRecord(p, from, to, m); from <= live {
				budget -= wire.MaxRows / policy.OldRanges
			}
		} else if crossed := e.Val.LearnedAt() > max(p.HeardUs, p.LiveSince); crossed {
			from = e.To // the outcome is on its way there
		} else if old && p.Next.Crowded() {
			return
		} else {
			end := min(e.To, to)
			ch.Tell(p, &wire.Outcome{Track: t.Index, From: from, To: end, Choice: e.Val.Choice})
			from, budget = end, budget-1
		}
	}
}

// hearRecord takes a peer's record for some undecided slots from n on, and returns where it stopped.
func (t *track) hearRecord(p *health.Peer, n, limit timeline.Slot, m *wire.Part) timeline.Slot {
	ch, record := t.ch, m.Record
	membership := ch.MembershipAt(n)
	seated := membership.Peers[p.Site] == p && membership.VoterSet == m.VoterSet
	blank, open := record == paxos.Record{}, t.Open().At(n)
	if membership.VoterSet != m.VoterSet || !seated && !blank {
		ch.voters.RemindOfVoterSets(p)
	}
	saysNothing := !seated || blank && (open == nil || open.Val.Records[p.Site].Stage == paxos.Waiting)
	if !membership.Mine || saysNothing && m.Lent.IsGap() {
		_, end := t.Ledger().Hole(n, min(limit, membership.To))
		return end
	}
	r := t.rangeAt(n, limit)
	end, before, lentBefore, wasDistrusted := r.To, r.Val.Records[p.Site], r.Val.Lent[p.Site], t.Distrusted(&r.Val, n)
	r.Val.DropForgotten(membership)
	heard := t.Screen(&r.Val, p.Site, *m)
	if r.Val.HearLoan(p, heard.Lent); !seated {
		t.step(r)
		return end
	}
	if record = heard.Record; !blank { // a mere question may say nothing of the sender's file
		r.Val.HearTrust(p.Site, m.Distrusts)
		r.Val.HearPlan(m.Plan)
	}
	if record.Offered() {
		t.Compare(r.Val.OwnValue(), record.Offer.Value, r.Val.Mine().Offered())
	}
	if record.Offered() && !before.Offered() {
		t.formats.WantInit(n, record.Offer.Value) // so that it is here before the bytes are
	}
	r.Val.Hear(p.Site, record)
	t.ch.comparison.NoteOfferedFlaws(t.Track, p.Site, r)
	// A stage can go back, with the peer's clock or after a recovery. It binds no vote.
	r.Val.Records[p.Site].Stage, r.Val.Lost[p.Site] = record.Stage, m.Lost
	// Repeats may be seconds apart, which is too slow for a peer that is heading for a gap. An answer
	// may be lost, so while both peers are, and could agree on one, each is answered every time.
	atRisk := record.Stage > before.Stage && !record.Offered() || r.Val.PeersEmpty()
	if atRisk && r.Val.Mine().Offered() && ch.Clock.RanSince(r.Val.ToldAt[p.Site]) >= policy.Repeat {
		t.tellPart(p, r)
	}
	// After an outage most messages are repeats. An old range may be out of play here, and in play there.
	news := r.Val.Records[p.Site] != before || heard.Lent != lentBefore || t.Distrusted(&r.Val, n) != wasDistrusted
	if news || n < ch.LiveFrom() {
		if n < ch.LiveFrom() && r.Val.Mine() != (paxos.Record{}) && ch.s.mayLack(p, &r.Val) && !p.Next.Crowded() {
			t.tellPart(p, r)
		}
		t.step(r)
	}
	return end
}

// step makes the site's moves in a range, and then records and tells them. The range may be gone after.
func (t *track) step(sp *slots.Span) {
	ch, s, r := t.ch, t.ch.s, &sp.Val
	if !t.IsLead() {
		defer ch.stepAwaitingCues(sp.From)
	}
	membership := ch.MembershipAt(sp.From)
	r.DropForgotten(membership)
	before, spared, scene := r.Mine(), r.Spared, t.scene(sp)
	role, _ := ch.voters.RoleAt(sp.From)
	var wanted policy.Fetch
	var fetches bool
	r.CuesDue = role == slots.Voter && t.awaitsCues(sp)
	switch role {
	case slots.Voter:
		if t.ch.catchup.AwaitsSkips(t.Track, sp) {
			scene.Due = scene.Now + policy.Tick
			break
		}
		if scene.CuesDue = r.CuesDue; r.CuesDue {
			scene.Due = min(scene.Due, scene.Now+policy.Chores) // nothing says when a track is no longer pending
		}
		if r.KeptBack() {
			break
		}
		wanted, fetches = r.Step(&scene)
		if !t.IsText() { // late subtitles say nothing of a site's pictures
			s.counters.Ejects += ch.routes.Eject(r.Tardy, &scene.Sites)
		}
	case slots.Abstainer:
		r.Hear(r.Me, paxos.Record{Stage: paxos.Abstains})
	case slots.Learner:
		if s.self.Vouched && membership.Member && sp.From < ch.voters.ClosedFrom() {
			wanted, fetches = r.StepAhead(&scene)
		}
	}
	if fetches {
		scene.Due = min(scene.Due, scene.Now+2*scene.RepairAfter) // to judge the attempt
		if !ch.catchup.MayBeLeftOut(t.Track, sp.From) {
			t.transfer.Fetch(sp, wanted, &scene)
		}
	}
	mine := r.Mine()
	if mine.Promised > 0 && before.Promised == 0 {
		s.counters.Ballots += sp.To - sp.From
	}
	if mine.Voted {
		t.NoteVoted(sp.To)
		t.formats.HoldNamed(nil, mine.Vote.Names) // if it is this store's own proposal, from the record
	}
	if choice, ok := r.Decided(); ok {
		t.decide(sp.From, sp.To, choice)
		return
	}
	if mine != before && mine.Binding() || r.Spared != spared {
		t.SaveRange(sp)
	}
	lends := (role != slots.Voter || r.KeptBack() && r.AtRisk(&scene) || r.LacksOffered()) && r.HasCopy()
	news := mine != before || lends != r.Lending || role != r.Role && mine != paxos.Record{}
	news = news || membership.LacksForOutgoing(r, scene.Own) && r.Supply != scene.Own
	if s.loans.Tell(t.Track, sp, scene.Overdue) {
		news = true
	}
	if lost := r.LacksOffered() && (lends || scene.Own == policy.Missing); lost != r.Lost[r.Me] {
		r.Lost[r.Me], news = lost, true
	}
	r.Role, r.Lending, r.Supply, r.DueAt = role, lends, scene.Own, scene.Due
	for _, p := range membership.Peers {
		switch {
		case p == nil:
		case r.ToldAt[p.Site] == health.Never && !news && (!scene.Overdue || scene.Own == policy.Arriving):
			r.ToldAt[p.Site] = scene.Now // there is nothing to tell yet, and no need to ask
		case news || p.Live() && r.ToldAt[p.Site] < p.LiveSince:
			t.tellPart(p, sp)
		}
	}
	if scene.Old {
		ch.Due.Wake(agenda.Old, r.DueAt)
	} else {
		ch.Due.Wake(agenda.Live, r.DueAt)
	}
}

// scene gathers what the policy needs to know of a range.
func (t *track) scene(sp *slots.Span) policy.Scene {
	ch, s, last := t.ch, t.ch.s, sp.To-1
	now, late := s.clock.Running(), ch.Late(last)
	scene := policy.Scene{
		Now: now, Due: now + policy.Recheck,
		Segment: ch.Segment, RepairAfter: s.cluster.RepairAfter, WaitForSite: s.cluster.WaitForSite,
		Sites: t.ch.routes.SitesOf(t.Track, sp.From), Own: t.supply.Supply(sp), Marks: t.MarksAt(&sp.Val, last) | t.ch.catchup.ResumeMarks(t.Track, sp), Cues: t.ch.cues.CuesOf(t.Track, sp),
		Slot: gaprule.Slot{Number: sp.From, Late: ch.Late(sp.From), Overdue: late >= ch.Deadline()}, Old: last < ch.LiveFrom(),
		Paused: t.Awaits(last - ch.Cfg.Slots(outcome.PauseSlots)),
	}
	if late >= ch.Segment/2 && ch.AllOverloaded(sp.From) {
		scene.OverloadedAfter()
	}
	if late >= ch.Segment {
		ch.routes.MarkFetchFailing(&scene.Sites, sp.From)
	}
	t.formats.Present(sp, &scene)
	scene.Rank()
	ch.routes.NoteFlows(&scene, sp.From)
	ch.retention.NoteRoom(sp, ch.opened, &scene)
	for site, p := range sp.Val.Lenders {
		scene.Peers[site].Lends = p.Live() && !ch.Room.Exhausted
	}
	scene.Held, scene.InLine = t.Usable(sp), sp.Val.Queued[policy.CatchUpFetch]
	ch.comparison.AddTo(&scene, t.Track, sp)
	scene.Unmatched = routes.Unmatched(t.Track, &scene.Sites)
	scene.OnStandby = s.cluster.Standby
	scene.Aged = last < ch.WindowFrom() && !t.HoldsUpPeriod(sp)
	scene.Witnessed = scene.Aged && t.InDropOut(sp.From, sp.To)
	scene.Passed = scene.Late <= -ch.Cfg.Duration() && t.MediaEnd(sp.To) > sp.To
	ahead := min(-scene.Late, ch.Cfg.Segment.Times(sp.From+1)-ch.HostNow())
	scene.Early = ahead > ch.Segment && !scene.Passed && !t.IsText() // subtitles may be made in advance
	leasedFor := ch.leases.LeasedFor(last)
	scene.Leased = leasedFor > 0
	for _, in := range [...]time.Duration{leasedFor, ch.supply.ShortFrom() - late, ch.Deadline() - late} {
		if in > 0 {
			scene.Due = min(scene.Due, now+in)
		}
	}
	t.supply.HurryText(sp, &scene)
	if scene.Own == policy.Missing || scene.Subtitles || sp.Val.Mine().Stage >= paxos.NoCopy {
		scene.Statuses = t.supply.Statuses(sp.From)
		scene.LiveIsLate = scene.Overdue && !scene.Aged && !scene.Unpaired && ch.supply.LiveIsLate()
	}
	return scene
}

// awaitsCues reports whether more cues for a range of the lead track may be on their way.
func (t *track) awaitsCues(sp *slots.Span) bool {
	ch := t.ch
	if !t.IsLead() || sp.Val.Mine().Binding() {
		return false
	}
	if !slices.ContainsFunc(ch.tracks, func(other *track) bool { return other != t && other.supply.MayBringCues(sp.From) }) {
		return false
	}
	first, _ := ch.catchup.Resuming() // a short window needs the lead's marks, and spares viewers the wait for the rest
	return sp.From > first
}

// stepAwaitingCues steps the lead's slot n if that waits for cues, since another track's has had news.
func (ch *channel) stepAwaitingCues(n timeline.Slot) {
	if sp := ch.lead().Open().At(n); sp != nil && sp.Val.CuesDue && ch.Active() {
		ch.lead().step(sp)
	}
}
