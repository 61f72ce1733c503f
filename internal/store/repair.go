package store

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
	t        *track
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
func (t *track) wants(n timeline.Slot, e *slots.Entry) bool {
	ch := t.ch
	if n < ch.LowWatermark.Below || ch.retention.Expired(n) {
		return false
	}
	coversForAnother := !e.Holders.Has(ch.s.site)
	return t.Needs(n, e) && (!coversForAnother || n >= ch.retention.ArchivedBelow())
}

func (t *track) queueRepair(n timeline.Slot) {
	t.ch.unrepaired++
	t.ch.s.fetches.repairs = append(t.ch.s.fetches.repairs, repair{t: t, slot: n})
}

// takeStock queues, after a start or when there is room again, the repairs that the ledger calls for.
func (t *track) takeStock() {
	for i := range t.Ledger() {
		if t.Needs(t.Ledger()[i].From, &t.Ledger()[i].Val) {
			t.queueRepair(t.Ledger()[i].From)
		}
	}
}

// mayHaveForgotten reports whether the store could have held slot n before it lost state. It then counts
// itself a holder: each store has its own Holders, and one peer's may name it where the other's does not.
func (ch *channel) mayHaveForgotten(n timeline.Slot) bool {
	return ch.s.history.Now.Incarnation > 0 && !ch.MembershipAt(n).Member
}

// answerForAll does the same for the outcomes that a store still has when it forgets.
func (t *track) answerForAll() {
	for _, sp := range t.Ledger() {
		if e := sp.Val; !e.IsGap() && !e.Holders.Has(t.ch.s.site) {
			if !t.Needs(sp.From, &e) || sp.From < t.ch.retention.ArchivedBelow() { // otherwise it is queued already
				t.queueRepair(sp.From)
			}
			t.AnswerFor(sp.From)
		}
	}
}

// watchHolders makes up for a store once it is presumed down, also for one that has handed its membership on.
func (ch *channel) watchHolders() {
	for i := range ch.Memberships {
		if membership := &ch.Memberships[i]; membership.Mine && membership.To > ch.retention.ArchivedBelow() && membership.NoteMissed(ch.Looks(membership.From)) {
			ch.makeUpFor(max(membership.From, ch.retention.ArchivedBelow()), membership.To)
		}
	}
}

func (ch *channel) makeUpFor(from, to timeline.Slot) {
	if f := &ch.s.fetches; len(f.spares) > 0 {
		f.repairs, f.spares = append(f.spares, f.repairs...), nil // some are safe no longer
	}
	for _, t := range ch.tracks {
		for _, e := range t.Ledger().Within(from, to) {
			if t.Needs(e.From, &e.Val) && !e.Val.Holders.Has(ch.s.site) {
				t.queueRepair(e.From)
			}
		}
	}
}

// missingPartners returns the stores out of reach with which this one decided slots that are not archived yet.
func (s *Store) missingPartners() (names []string) {
	for _, ch := range s.channelList {
		for _, membership := range ch.Memberships {
			if !membership.Mine || max(membership.From, ch.retention.ArchivedBelow()) >= min(membership.To, ch.Top()) {
				continue
			}
			for _, p := range membership.Peers {
				if p != nil && !p.Live() && !slices.Contains(names, p.Name) {
					names = append(names, p.Name)
				}
			}
		}
	}
	return names
}

func (s *Store) tickRepairs() {
	f := &s.fetches
	if s.clock.Now.Mono >= f.rateDueAt {
		f.liveRate, f.rateDueAt = s.liveRate(), s.clock.Now.Mono+policy.Chores
	}
	for ; len(f.asked) > 0 && s.clock.Since(f.asked[0].askedAt) >= policy.Repeat; f.asked = f.asked[1:] {
		f.repairs = append(f.repairs, f.asked[0])
	}
	if s.clock.Since(f.retriedAt) >= policy.RetryRepairsEvery && len(f.retries) > 0 {
		f.repairs, f.retries = append(f.retries, f.repairs...), nil
		f.retriedAt = s.clock.Now.Mono
	}
	s.startRepairs()
}

// startRepairs restores the segments that may be at one site only, and then the rest.
func (s *Store) startRepairs() {
	f := &s.fetches
	for s.takeBack() || len(f.repairs) > 0 || f.sparesMayStart() {
		queue := &f.repairs
		if len(f.repairs) == 0 {
			queue = &f.spares
		}
		next := (*queue)[len(*queue)-1]
		t, e := next.t, next.t.Ledger().At(next.slot)
		optional := queue == &f.spares || t.ch.retention.InOneArchive(next.slot) // a full disk would give it up again
		if e == nil || !t.wants(next.slot, &e.Val) {
			t.ch.unrepaired--
		} else if optional && !s.disk.Roomy() {
			t.ch.unrepaired--
			s.disk.WantRefill()
		} else if optional && s.roomIsSpokenFor() {
			return
		} else if queue == &f.repairs && t.spare(next.slot) {
			f.spares = append(f.spares, next)
		} else if queue == &f.repairs && next.askedAt == 0 && t.askWhoHolds(next.slot, &e.Val) {
			f.asked = append(f.asked, repair{t: t, slot: next.slot, askedAt: s.clock.Now.Mono})
		} else if from := next.supplier(&e.Val); from == nil {
			f.retries = append(f.retries, next)
		} else if s.hasRoom(policy.RepairFetch, from) {
			t.startFetch(next.slot, e.Val.Value, from, policy.RepairFetch, next.failures)
		} else if aside := &f.aside[from.Site]; queue == &f.repairs && len(*aside) < policy.SetAside {
			*aside = append(*aside, stalledRepair{next, from})
		} else {
			return
		}
		*queue = (*queue)[:len(*queue)-1]
	}
}

func (f *fetches) sparesMayStart() bool {
	waiting := len(f.asked)
	for _, aside := range f.aside {
		waiting += len(aside)
	}
	return len(f.spares) > 0 && waiting == 0
}

// takeBack returns one repair that was set aside to the head of the queue, if its link has room again.
// Segments of one channel come from one site, so a single queue would use one link at a time.
func (s *Store) takeBack() bool {
	f := &s.fetches
	for site, aside := range f.aside {
		if last := len(aside) - 1; last >= 0 && s.hasRoom(policy.RepairFetch, aside[last].from) {
			f.repairs, f.aside[site] = append(f.repairs, aside[last].repair), aside[:last]
			return true
		}
	}
	return false
}

// spare reports whether a decided segment is in two places already, so that its repair can wait.
func (t *track) spare(n timeline.Slot) bool {
	return n < t.ch.retention.ArchivedBelow() || t.SafeElsewhere(n, &t.Ledger().At(n).Val)
}

// askWhoHolds reports whether there was a live peer to ask that is not known to hold a segment.
// It answers with the outcome, in which it names itself if it does.
func (t *track) askWhoHolds(n timeline.Slot, e *slots.Entry) (asked bool) {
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
	ch, s := r.t.ch, r.t.ch.s
	if !ch.Active() {
		return nil
	}
	a, b := (s.site+1)%outcome.Sites, (s.site+2)%outcome.Sites
	if !e.Sites().Has(a) {
		a, b = b, a
	}
	voters, named := ch.MembershipAt(r.slot).Peers, func(site outcome.Site) *health.Peer { return s.peers.Named(ch.Tenures[site].At(r.slot).Store) }
	live := make([]*health.Peer, 0, 4)
	for _, p := range [...]*health.Peer{voters[a], voters[b], named(a), named(b)} {
		if p.Live() && !slices.Contains(live, p) {
			live = append(live, p)
		}
	}
	switch either := len(live) > 1 && r.failures == 0 && r.t.SafeElsewhere(r.slot, e); {
	case len(live) == 0:
		return nil
	case either && !s.hasRoom(policy.RepairFetch, live[0]):
		return live[1]
	}
	return live[r.failures%len(live)]
}

// roomIsSpokenFor reports whether the repairs under way may use up the room that makes the disk roomy.
func (s *Store) roomIsSpokenFor() bool {
	var coming int64
	for _, flow := range s.fetches.flows[policy.RepairFetch] {
		coming += flow.bytes
	}
	return !s.book.Room.Ample(coming)
}
