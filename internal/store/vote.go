package store

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/store/agenda"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// step makes the site's moves in a range, and then records and tells them. The range may be gone after.
func (t *track) step(sp *slots.Span) {
	ch, n := t.ch, sp.From
	ch.News++
	sp.Val.DropForgotten(ch.MembershipAt(n))
	before := sp.Val.Mine()
	if !t.stepSteadily(sp, &before) {
		t.contest(sp, &before)
	}
	if !t.IsLead() {
		ch.stepAwaitingCues(n)
	}
}

// contest is step by the general rules, which have an answer to every fault. before is the site's record as it was last saved and told.
func (t *track) contest(sp *slots.Span, before *paxos.Record) {
	ch, r := t.ch, &sp.Val
	r.Contested = true
	membership, reprieved, picked, scene := ch.MembershipAt(sp.From), r.Reprieved, r.Picked, t.scene(sp)
	role, _ := ch.voters.RoleAt(sp.From)
	r.CuesDue = role == slots.Voter && t.awaitsCues(sp)
	r.FormatDue = role == slots.Voter && t.formats.AwaitsFormat(sp)
	r.SkipsDue = role == slots.Voter && ch.catchup.AwaitsSkips(t.Track, sp)
	lacksKeys := t.IsLead() && ch.keys.Lacking()

	var wanted policy.Fetch
	var fetches bool
	switch {
	case role == slots.Voter:
		wanted, fetches = t.vote(r, &scene, lacksKeys)
	case role == slots.Abstainer:
		r.Hear(r.Me, paxos.Record{Stage: paxos.Abstains})
	case ch.Self.Vouched && membership.Member && sp.From < ch.voters.ClosedFrom(): // it is about to be a voter
		wanted, fetches = r.StepAhead(&scene)
	}
	if fetches {
		t.fetch(sp, wanted, &scene)
	}
	if t.IsLead() && r.Picked != picked && scene.Pick.Mixed {
		t.WakeOtherTracks(sp.From)
	}
	r.Unsaved = r.Unsaved || r.Reprieved != reprieved
	if t.conclude(sp, before) {
		return
	}

	mine := r.Mine()
	hasMoved := mine != *before || role != r.Role && !mine.IsBlank()
	lacksNow := membership.LacksForOutgoing(r, scene.Own) && r.Supply != scene.Own
	loansChanged := t.reviewLoans(sp, &scene, role, lacksKeys)

	awaitsPeer := !membership.HasLivePeer() && r.HasCopy() && mine.Offered()
	awaitsTurn := fetches && scene.Old && r.Queued[policy.BacklogFetch].Has(wanted.From)
	if !awaitsPeer && !awaitsTurn && !ch.isQueuedAtEncoder(r, &scene) { // only news moves those
		scene.Due = min(scene.Due, scene.Now+policy.Recheck)
	}
	r.Role, r.Supply, r.DueAt = role, scene.Own, scene.Due
	t.tellPeers(sp, hasMoved || lacksNow || loansChanged, &scene)
}

// vote makes a voter's moves, unless what it would propose is not known yet. It returns any bytes that it needs.
func (t *track) vote(r *slots.Range, scene *policy.Scene, lacksKeys bool) (wanted policy.Fetch, fetches bool) {
	if r.SkipsDue {
		scene.Due = scene.Now + policy.Chores // nothing says when the short window is given up
		return wanted, false
	}
	if scene.CuesDue = r.CuesDue; r.CuesDue || r.FormatDue {
		scene.Due = min(scene.Due, scene.Now+policy.Chores) // nothing says when a track is no longer pending, or an init segment has come
	}
	if r.KeptBack() || lacksKeys {
		return wanted, false
	}
	wanted, fetches = r.Step(scene)
	if !t.IsText() { // late subtitles say nothing of a site's pictures
		t.ch.s.counters.Ejects += t.ch.routes.Eject(r.Tardy, &scene.Sites)
	}
	return wanted, fetches
}

// reviewLoans settles which copy the site lends, since it cannot offer it, and whether the one that it did offer is gone.
// It reports whether that is news to the peers.
func (t *track) reviewLoans(sp *slots.Span, scene *policy.Scene, role slots.Role, lacksKeys bool) (news bool) {
	ch, r := t.ch, &sp.Val
	var lends bool
	outOfStep := t.OutOfStep(sp)
	switch {
	case outOfStep: // its copy would not go with the slot's other tracks
	case ch.Self.Stuck && slots.IsLacked(sp): // its offer, and any loan that it has told of, may be waiting for the disk
		lends = r.HasCopy() || r.InMemory
	case role != slots.Voter, r.LacksOffered():
		lends = r.HasCopy()
	case r.KeptBack(), lacksKeys:
		lends = r.HasCopy() && r.AtRisk(scene)
	}
	alternative := r.Alternative(scene)
	lendsFromMemory := ch.s.loans.Tell(t.Track, sp, scene, ch.retention.PairHasRoom())
	hasGoneBad := r.LacksOffered() && (lends || scene.Own == policy.Missing)
	isSetAside := outOfStep && r.Mine().Offer.Value == r.OwnValue()
	lost := hasGoneBad || isSetAside

	news = lends != r.Lending || alternative != r.LentAlternative || lost != r.Lost[r.Me]
	r.Lending, r.LentAlternative, r.Lost[r.Me] = lends, alternative, lost
	return news || lendsFromMemory
}

// isQueuedAtEncoder reports whether no site has spoken of an overdue range, which waits in the backlog of this one's encoder.
func (ch *channel) isQueuedAtEncoder(r *slots.Range, scene *policy.Scene) bool {
	isOwed := scene.Overdue && scene.Own == policy.Arriving
	return isOwed && r.Records == [outcome.Sites]paxos.Record{} && ch.Clock.BacklogTime() > 0
}

func (t *track) fetch(sp *slots.Span, wanted policy.Fetch, scene *policy.Scene) {
	if !t.ch.catchup.MayBeLeftOut(t.Track, sp.From) {
		t.transfer.Fetch(sp, wanted, scene)
	}
	if !sp.Val.InLine() {
		scene.Due = min(scene.Due, scene.Now+2*scene.RepairAfter) // to judge the attempt
	}
}

// conclude records a step's moves. It reports whether they have decided the range, which is then gone.
func (t *track) conclude(sp *slots.Span, before *paxos.Record) (decided bool) {
	r, mine := &sp.Val, sp.Val.Mine()
	if mine.Promised > 0 && before.Promised == 0 {
		t.ch.s.counters.Ballots += sp.To - sp.From
	}
	if mine.Voted {
		t.NoteVoted(sp.To)
		t.formats.HoldNamed(nil, mine.Vote.Names) // if it is this store's own proposal, from the record
	}
	if choice, ok := r.Decided(); ok {
		t.decide(sp.From, sp.To, choice)
		return true
	}
	if mine != *before && mine.Binding() || r.Unsaved {
		t.SaveRange(sp)
	}
	return false
}

// tellPeers ends a step. It sends the site's part to the peers that lack it, and plans the next look at the range.
func (t *track) tellPeers(sp *slots.Span, news bool, scene *policy.Scene) {
	ch, r, age := t.ch, &sp.Val, agenda.AgeOf(scene.Old)
	membership := ch.MembershipAt(sp.From)
	for _, p := range membership.Peers {
		switch {
		case p == nil:
		case news:
			t.tellPart(p, sp)
		case r.ToldAt[p.Site] == health.Never && (!scene.Overdue || scene.Own == policy.Arriving):
			r.ToldAt[p.Site] = scene.Now // there is nothing to tell yet, and no need to ask
		case p.Live() && r.ToldAt[p.Site] < p.LiveSince && !ch.asksFirst(p, sp): // it has been away since it was told
			t.tellPart(p, sp)
		}
	}
	ch.Due.Wake(age, r.NextLook(age, scene.Now))
	if membership.HasLivePeer() {
		ch.Due.Wake(age, scene.Now+policy.Repeat) // its record may be lost
	}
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
