package store

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/store/agenda"
	"lockstep/internal/store/gaprule"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/routes"
	"lockstep/internal/store/slots"
)

// step makes the site's moves in a range, and then records and tells them. The range may be gone after.
func (t *track) step(sp *slots.Span) {
	ch, s, r := t.ch, t.ch.s, &sp.Val
	ch.News++
	if !t.IsLead() {
		defer ch.stepAwaitingCues(sp.From)
	}
	membership := ch.MembershipAt(sp.From)
	r.DropForgotten(membership)
	before, spared, picked, scene := r.Mine(), r.Spared, r.Picked, t.scene(sp)
	role, _ := ch.voters.RoleAt(sp.From)
	var wanted policy.Fetch
	var fetches bool
	r.CuesDue = role == slots.Voter && t.awaitsCues(sp)
	r.FormatDue = role == slots.Voter && t.formats.AwaitsFormat(sp)
	r.SkipsDue = role == slots.Voter && ch.catchup.AwaitsSkips(t.Track, sp)
	lacksKeys := t.IsLead() && ch.keys.Lacking()
	switch role {
	case slots.Voter:
		if r.SkipsDue {
			scene.Due = scene.Now + policy.Chores // nothing says when the short window is given up
			break
		}
		if scene.CuesDue = r.CuesDue; r.CuesDue || r.FormatDue {
			scene.Due = min(scene.Due, scene.Now+policy.Chores) // nothing says when a track is no longer pending, or an init segment has come
		}
		if r.KeptBack() || lacksKeys {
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
		if !ch.catchup.MayBeLeftOut(t.Track, sp.From) {
			t.transfer.Fetch(sp, wanted, &scene)
		}
		if !r.InLine() {
			scene.Due = min(scene.Due, scene.Now+2*scene.RepairAfter) // to judge the attempt
		}
	}
	if t.IsLead() && r.Picked != picked && scene.Pick.Mixed {
		t.WakeOtherTracks(sp.From)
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
	outOfStep := t.OutOfStep(sp)
	lends := (role != slots.Voter || (r.KeptBack() || lacksKeys) && r.AtRisk(&scene) || r.LacksOffered()) && r.HasCopy() && !outOfStep
	if s.self.Stuck && slots.IsLacked(sp) { // its offer, and any loan that it has told of, may be waiting for the disk
		lends = (r.HasCopy() || r.InMemory) && !outOfStep
	}
	spare := r.Spare(&scene)
	news := mine != before || lends != r.Lending || spare != r.LentSpare || role != r.Role && mine != paxos.Record{}
	news = news || membership.LacksForOutgoing(r, scene.Own) && r.Supply != scene.Own
	if s.loans.Tell(t.Track, sp, &scene, ch.retention.PairHasRoom()) {
		news = true
	}
	lost := r.LacksOffered() && (lends || scene.Own == policy.Missing) || outOfStep && mine.Offer.Value == r.OwnValue()
	if lost != r.Lost[r.Me] {
		r.Lost[r.Me], news = lost, true
	}
	alone := !slices.ContainsFunc(membership.Peers[:], (*health.Peer).Live)
	onlyNewsMoves := alone && r.HasCopy() && mine.Offered() || fetches && scene.Old && r.Queued[policy.BacklogFetch].Has(wanted.From)
	queuedAtEncoder := scene.Overdue && scene.Own == policy.Arriving && r.Records == [outcome.Sites]paxos.Record{} && s.clock.BacklogTime() > 0
	if !onlyNewsMoves && !queuedAtEncoder {
		scene.Due = min(scene.Due, scene.Now+policy.Recheck)
	}
	r.Role, r.Lending, r.LentSpare, r.Supply, r.DueAt = role, lends, spare, scene.Own, scene.Due
	for _, p := range membership.Peers {
		switch {
		case p == nil:
		case r.ToldAt[p.Site] == health.Never && !news && (!scene.Overdue || scene.Own == policy.Arriving):
			r.ToldAt[p.Site] = scene.Now // there is nothing to tell yet, and no need to ask
		case news || p.Live() && r.ToldAt[p.Site] < p.LiveSince:
			t.tellPart(p, sp)
		}
	}
	age := agenda.AgeOf(scene.Old)
	ch.Due.Wake(age, r.NextLook(age, scene.Now))
	if !alone {
		ch.Due.Wake(age, scene.Now+policy.Repeat) // its record may be lost
	}
}

// scene gathers what the policy needs to know of a range.
func (t *track) scene(sp *slots.Span) policy.Scene {
	ch, s, last := t.ch, t.ch.s, sp.To-1
	now, late := s.clock.Running(), ch.Late(last)
	scene := policy.Scene{
		Now: now, Due: now + policy.IdleRecheck,
		Segment: ch.Segment, RepairAfter: s.cluster.RepairAfter, WaitForSite: max(s.cluster.WaitForSite, ch.Cfg.WaitForEncoder),
		Sites: t.ch.routes.SitesOf(t.Track, sp.From), Own: t.supply.Supply(sp), Marks: t.MarksAt(&sp.Val, last) | t.ch.catchup.ResumeMarks(t.Track, sp), Cues: t.ch.cues.CuesOf(t.Track, sp),
		Slot: gaprule.Slot{Number: sp.From, Late: ch.Late(sp.From), Overdue: late >= ch.Deadline()}, Old: last < ch.LiveFrom(),
		Paused: t.Awaits(last - ch.Cfg.Slots(outcome.PauseSlots)),
	}
	if scene.Marks.Has(outcome.Resumes) {
		scene.Cues = ch.cues.WithLeadIn(scene.Cues, sp.From)
	}
	scene.Busy = s.clock.Saturated
	if late >= ch.Segment/2 && ch.AllOverloaded(sp.From) || ch.catchup.LeavesToSender(t.Track) {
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
		scene.Peers[site].Lends = p.Live()
	}
	scene.Held, scene.InLine = t.Usable(sp), sp.Val.Queued[policy.CatchUpFetch]
	ch.comparison.AddTo(&scene, t.Track, sp)
	scene.Unmatched = routes.Unmatched(t.Track, &scene.Sites)
	scene.OnStandby = s.cluster.Standby
	scene.Aged = last < ch.WindowFrom() && !t.HoldsUpPeriod(sp)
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
	if scene.MayGiveUp(&sp.Val.Contest) || scene.Subtitles {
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

// wakeAwaitingSkips has the lead's first undecided slot from n on stepped, if it waits for those before it.
func (t *track) wakeAwaitingSkips(n timeline.Slot) {
	next, _ := t.Ledger().Hole(n, config.Forever)
	if sp := t.Open().At(next); sp != nil && sp.Val.SkipsDue {
		sp.Val.DueAt = 0
		t.ch.WakeFor(next, 0)
	}
}

// keep records a durable copy if it is, or may become, the chosen one.
func (t *track) keep(n timeline.Slot, c Copy, isOwn bool) {
	if t.IsGap(n) {
		t.lateCopies.Keep(n, c, isOwn)
	}
	if t.Decided(n) != nil {
		t.KeepDecided(n, c, isOwn)
		return
	}
	if n < t.ch.LowWatermark.Below || n >= t.MediaEnd(t.ch.Horizon()) || t.IsGap(n) {
		return
	}
	sp := t.RangeOf(n) // in any membership, since the store may have lost its own while the copy came
	if isOwn {
		sp.Val.Evidence = t.ch.comparison.Own(t.Track, n)
	}
	t.KeepOpen(sp, c, isOwn)
	t.step(sp)
	t.stepAwaitingTracks(n)
}
