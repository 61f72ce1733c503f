package transfer

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// repair is a decided slot whose bytes this store may need.
type repair struct {
	t        *Track
	slot     timeline.Slot
	askedAt  time.Duration // when peers were asked whether they hold it; 0 if they were not
	failures int
}

// stalledRepair waits for room to fetch from a peer.
type stalledRepair struct {
	repair
	from *health.Peer
}

// wants is needs, less what the archives have made needless since the repair was queued.
func (t *Track) wants(n timeline.Slot, e *slots.Entry) bool {
	ch := t.ch
	if n < ch.LowWatermark.Below || ch.retention.Expired(n) {
		return false
	}
	coversForAnother := !e.Holders.Has(ch.Site)
	return t.Needs(n, e) && (!coversForAnother || n >= ch.retention.ArchivedBelow())
}

// QueueRepair has the bytes of the decided slot n fetched, if they are still needed when their turn comes.
func (t *Track) QueueRepair(n timeline.Slot) {
	t.ch.unrepaired++
	t.ch.scheduler.repairs = append(t.ch.scheduler.repairs, repair{t: t, slot: n})
}

// TakeStock queues, after a start or when there is room again, the repairs that the ledger calls for.
func (t *Track) TakeStock() {
	for i := range t.Ledger() {
		if t.Needs(t.Ledger()[i].From, &t.Ledger()[i].Val) {
			t.QueueRepair(t.Ledger()[i].From)
		}
	}
}

// AnswerForAll has a store that has lost state count itself a holder of every outcome, since it may have been one.
func (t *Track) AnswerForAll() {
	for _, sp := range t.Ledger() {
		if e := sp.Val; !e.IsGap() && !e.Holders.Has(t.ch.Site) {
			if !t.Needs(sp.From, &e) || sp.From < t.ch.retention.ArchivedBelow() { // otherwise it is queued already
				t.QueueRepair(sp.From)
			}
			t.AnswerFor(sp.From)
		}
	}
}

// WatchHolders makes up for a store once it is presumed down, also for one that has handed its membership on.
// It begins to take over the slots that this store has inherited.
func (ch *Channel) WatchHolders() {
	for i := range ch.Memberships {
		membership := &ch.Memberships[i]
		if !membership.Mine && !membership.Inherited || membership.To <= ch.retention.ArchivedBelow() {
			continue
		}
		newlyMissed := membership.NoteMissed(ch.Looks(membership.From), ch.failedPeers(membership)|ch.outlivedPeers(membership))
		if membership.Inherited {
			newlyMissed, membership.TakenOver = !membership.TakenOver, true // it needs them all, whoever is down
		}
		if newlyMissed {
			ch.makeUpFor(max(membership.From, ch.retention.ArchivedBelow()), membership.To)
		}
	}
}

// failedPeers returns the sites at which the plan has taken the channel from a membership's peer because that has failed.
// A disk that fails or crawls may be about to lose its copies.
func (ch *Channel) failedPeers(membership *slots.Membership) (failed outcome.SiteSet) {
	for _, p := range membership.Peers {
		if p == nil {
			continue
		}
		from, tenures := ch.Cfg.AssignedAtOnce(p.Site), ch.Tenures[p.Site]
		if membership.From < from && tenures.At(from-1).Store == p.Name && tenures.At(from).Store != p.Name {
			failed = failed.With(p.Site)
		}
	}
	return failed
}

// outlivedPeers returns the sites whose peers in a membership are presumed down beside a store that has the channel now.
// Both may have been replaced and stopped, and neither can then show that this store is not the one that is cut off.
func (ch *Channel) outlivedPeers(membership *slots.Membership) (down outcome.SiteSet) {
	a, b := ch.Site.Others()
	if membership.Peers[a].Live() || membership.Peers[b].Live() {
		return 0
	}
	for _, site := range [...]outcome.Site{a, b} {
		keeper := ch.Peers.Named(ch.Cluster.Keeper(site, ch.Cfg))
		for _, gone := range [...]outcome.Site{a, b} {
			// A store leaves the plan only once the archives have its slots.
			if p := membership.Peers[gone]; p != nil && p.Present && ch.Peers.Look(p, keeper).Silent >= policy.PresumedDown {
				down = down.With(gone)
			}
		}
	}
	return down
}

func (ch *Channel) makeUpFor(from, to timeline.Slot) {
	if s := ch.scheduler; len(s.optionalRepairs) > 0 {
		s.repairs, s.optionalRepairs = append(s.optionalRepairs, s.repairs...), nil // some are safe no longer
	}
	for _, t := range ch.tracks {
		for _, e := range t.Ledger().Within(from, to) {
			if t.Needs(e.From, &e.Val) && !e.Val.Holders.Has(ch.Site) {
				t.QueueRepair(e.From)
			}
		}
	}
}

// TickRepairs puts back in line the repairs that have waited long enough, and starts those that it can.
func (s *Scheduler) TickRepairs() {
	if s.book.Clock.Now.Mono >= s.rateDueAt {
		s.liveRate, s.rateDueAt = s.measureLiveRate(), s.book.Clock.Now.Mono+policy.IdleChores
		s.inBurst = s.findBurst()
	}
	for ; len(s.asked) > 0 && s.book.Clock.Since(s.asked[0].askedAt) >= policy.Repeat; s.asked = s.asked[1:] {
		s.repairs = append(s.repairs, s.asked[0])
	}
	if s.book.Clock.Since(s.retriedAt) >= policy.RetryRepairsEvery && len(s.retries) > 0 {
		s.repairs, s.retries = append(s.retries, s.repairs...), nil
		s.retriedAt = s.book.Clock.Now.Mono
	}
	repairing := slices.ContainsFunc(s.flows[policy.RepairFetch][:], func(f flow) bool { return f.running > 0 })
	s.deciding = repairing && s.isDeciding()
	s.StartRepairs()
}

// StartRepairs restores the segments that may be at one site only, and then the rest.
func (s *Scheduler) StartRepairs() {
	if s.book.Self.CannotWrite {
		return // no record would name the copies
	}
	for s.takeBack() || len(s.repairs) > 0 || s.optionalMayStart() {
		queue := &s.repairs
		if len(s.repairs) == 0 {
			queue = &s.optionalRepairs
		}
		if !s.dispatch((*queue)[len(*queue)-1], queue == &s.optionalRepairs) {
			return
		}
		*queue = (*queue)[:len(*queue)-1]
	}
}

// dispatch starts a repair, drops it, or puts it in the list of what it waits for. It returns false if the repair must keep its place.
func (s *Scheduler) dispatch(next repair, isOptional bool) bool {
	t, e := next.t, next.t.Decided(next.slot)
	needsRoom := isOptional || t.ch.retention.InOneArchive(next.slot) // a full disk would give it up again
	switch {
	case e == nil || !t.wants(next.slot, &e.Val):
		t.ch.unrepaired--
	case needsRoom && !s.disk.Roomy():
		t.ch.unrepaired--
		s.disk.WantRefill()
	case needsRoom && s.roomIsSpokenFor():
		return false
	case !isOptional && t.isOptional(next.slot):
		s.optionalRepairs = append(s.optionalRepairs, next)
	case !isOptional && next.askedAt == 0 && t.askWhoHolds(next.slot, &e.Val):
		s.asked = append(s.asked, repair{t: t, slot: next.slot, askedAt: s.book.Clock.Now.Mono})
	default:
		switch from := next.supplier(&e.Val); {
		case from == nil:
			s.retries = append(s.retries, next)
		case s.HasRoom(policy.RepairFetch, from):
			t.startFetch(next.slot, e.Val.Value, from, policy.RepairFetch, next.failures)
		case !isOptional && len(s.aside[from.Site]) < policy.SetAside:
			s.aside[from.Site] = append(s.aside[from.Site], stalledRepair{next, from})
		default:
			return false
		}
	}
	return true
}

// roomIsSpokenFor reports whether the repairs under way may use up the room that makes the disk roomy.
func (s *Scheduler) roomIsSpokenFor() bool {
	var coming int64
	for _, flow := range s.flows[policy.RepairFetch] {
		coming += flow.bytes
	}
	return !s.book.Room.Ample(coming)
}

func (s *Scheduler) optionalMayStart() bool {
	waiting := len(s.asked)
	for _, aside := range s.aside {
		waiting += len(aside)
	}
	return len(s.optionalRepairs) > 0 && waiting == 0
}

// takeBack returns one repair that was set aside to the head of the queue, if its link has room again.
// Segments of one channel come from one site, so a single queue would use one link at a time.
func (s *Scheduler) takeBack() bool {
	for site, aside := range s.aside {
		if last := len(aside) - 1; last >= 0 && s.HasRoom(policy.RepairFetch, aside[last].from) {
			s.repairs, s.aside[site] = append(s.repairs, aside[last].repair), aside[:last]
			return true
		}
	}
	return false
}

// isOptional reports whether a decided segment is in two places already, so that its repair can wait.
func (t *Track) isOptional(n timeline.Slot) bool {
	return n < t.ch.retention.ArchivedBelow() || t.SafeElsewhere(n, &t.Decided(n).Val)
}

// askWhoHolds reports whether there was a live peer to ask that is not known to hold a segment.
// It answers with the outcome, in which it names itself if it does.
func (t *Track) askWhoHolds(n timeline.Slot, e *slots.Entry) (asked bool) {
	if !t.ch.Active() {
		return false
	}
	for _, p := range t.ch.MembershipAt(n).Peers {
		if p.Live() && !e.Sites().Has(p.Site) {
			t.ch.Tell(p, &wire.Part{Track: t.Index, From: n, To: n + 1})
			asked = true
		}
	}
	return asked
}

// supplier returns a live peer to fetch from, if there is one. Who holds a segment is only a hint, and so
// is who voted on it. So each failure moves a repair on to the next store that might have it.
func (r repair) supplier(e *slots.Entry) *health.Peer {
	ch, s := r.t.ch, r.t.ch.scheduler
	if !ch.Active() {
		return nil
	}
	a, b := ch.Site.Others()
	if !e.Sites().Has(a) {
		a, b = b, a
	}
	voters, named := ch.MembershipAt(r.slot).Peers, func(site outcome.Site) *health.Peer { return ch.Peers.Named(ch.Tenures[site].At(r.slot).Store) }
	live := make([]*health.Peer, 0, 4)
	for _, p := range [...]*health.Peer{voters[a], voters[b], named(a), named(b)} {
		if p.Live() && !slices.Contains(live, p) {
			live = append(live, p)
		}
	}
	for _, site := range [...]outcome.Site{a, b} {
		for _, later := range ch.Cluster.Lineage(site, ch.Cfg) {
			if p := ch.Peers.Named(later.Store); later.From > r.slot && p.Live() && !slices.Contains(live, p) {
				live = append(live, p) // it may have inherited the slot
			}
		}
	}
	switch either := len(live) > 1 && r.failures == 0 && r.t.SafeElsewhere(r.slot, e); {
	case len(live) == 0:
		return nil
	case either && !s.HasRoom(policy.RepairFetch, live[0]):
		return live[1]
	}
	return live[r.failures%len(live)]
}
