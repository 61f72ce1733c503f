package store

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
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
	from *peer
}

// needs reports whether a segment would be at fewer than two sites without this store: its site was
// counted as a holder, or another holder is presumed down.
func (t *track) needs(n timeline.Slot, e *entry) bool {
	return !e.IsGap() && !e.held && e.Holders&t.ch.missed(n).With(t.ch.s.site) != 0
}

// missed returns the sites whose store for slot n is presumed down.
func (ch *channel) missed(n timeline.Slot) outcome.SiteSet {
	if len(ch.memberships) == 0 {
		return 0
	}
	return ch.membershipAt(n).missed
}

// wants is needs, less what the archives have made needless since the repair was queued.
func (t *track) wants(n timeline.Slot, e *entry) bool {
	ch := t.ch
	if n < ch.lowWatermark.Below || ch.expired(n) || ch.cfg != nil && n < ch.expiredBelow() && ch.inTwoArchives(n) {
		return false
	}
	coversForAnother := !e.Holders.Has(ch.s.site)
	return t.needs(n, e) && (!coversForAnother || n >= ch.archivedBelow())
}

func (t *track) queueRepair(n timeline.Slot) {
	t.ch.unrepaired++
	t.ch.s.fetches.repairs = append(t.ch.s.fetches.repairs, repair{t: t, slot: n})
}

// takeStock queues, after a start or when there is room again, the repairs that the ledger calls for.
func (t *track) takeStock() {
	for i := range t.ledger {
		if t.needs(t.ledger[i].From, &t.ledger[i].Val) {
			t.queueRepair(t.ledger[i].From)
		}
	}
}

// mayHaveForgotten reports whether the store could have held slot n before it lost state. It then counts
// itself a holder: each store has its own Holders, and one peer's may name it where the other's does not.
func (ch *channel) mayHaveForgotten(n timeline.Slot) bool {
	return ch.s.history.Now.Incarnation > 0 && !ch.membershipAt(n).member
}

// answerForAll does the same for the outcomes that a store still has when it forgets.
func (t *track) answerForAll() {
	for _, sp := range t.ledger {
		if e := sp.Val; !e.IsGap() && !e.Holders.Has(t.ch.s.site) {
			if !t.needs(sp.From, &e) || sp.From < t.ch.archivedBelow() { // otherwise it is queued already
				t.queueRepair(sp.From)
			}
			e.Holders = e.Holders.With(t.ch.s.site)
			t.put(sp.From, sp.To, e)
		}
	}
}

// watchHolders makes up for a store once it is presumed down, also for one that has handed its membership on.
func (ch *channel) watchHolders() {
	for i := range ch.memberships {
		if membership := &ch.memberships[i]; membership.mine && membership.to > ch.archivedBelow() && membership.noteMissed(ch.looks(membership.from)) {
			ch.makeUpFor(max(membership.from, ch.archivedBelow()), membership.to)
		}
	}
}

// noteMissed reports whether another of the membership's peers is now presumed down.
func (s *membership) noteMissed(looks [outcome.Sites]policy.Peer) bool {
	before := s.missed
	s.missed = 0
	for site, look := range looks {
		if look.Silent >= policy.PresumedDown || !look.Live && before.Has(outcome.Site(site)) {
			s.missed = s.missed.With(outcome.Site(site))
		}
	}
	return s.missed&^before != 0
}

func (ch *channel) makeUpFor(from, to timeline.Slot) {
	if f := &ch.s.fetches; len(f.spares) > 0 {
		f.repairs, f.spares = append(f.spares, f.repairs...), nil // some are safe no longer
	}
	for _, t := range ch.tracks {
		for _, e := range t.ledger.Within(from, to) {
			if t.needs(e.From, &e.Val) && !e.Val.Holders.Has(ch.s.site) {
				t.queueRepair(e.From)
			}
		}
	}
}

// missingPartners returns the stores out of reach with which this one decided slots that are not archived yet.
func (s *Store) missingPartners() (names []string) {
	for _, ch := range s.channelList {
		for _, membership := range ch.memberships {
			if !membership.mine || max(membership.from, ch.archivedBelow()) >= min(membership.to, ch.top()) {
				continue
			}
			for _, p := range membership.peers {
				if p != nil && !s.live(p) && !slices.Contains(names, p.name) {
					names = append(names, p.name)
				}
			}
		}
	}
	return names
}

func (s *Store) tickRepairs() {
	f := &s.fetches
	if s.now.Mono >= f.rateDueAt {
		f.liveRate, f.rateDueAt = s.liveRate(), s.now.Mono+policy.Chores
	}
	for ; len(f.asked) > 0 && s.since(f.asked[0].askedAt) >= policy.Repeat; f.asked = f.asked[1:] {
		f.repairs = append(f.repairs, f.asked[0])
	}
	if s.since(f.retriedAt) >= policy.RetryRepairsEvery && len(f.retries) > 0 {
		f.repairs, f.retries = append(f.retries, f.repairs...), nil
		f.retriedAt = s.now.Mono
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
		t, e := next.t, next.t.ledger.At(next.slot)
		optional := queue == &f.spares || t.ch.inOneArchive(next.slot) // a full disk would give it up again
		if e == nil || !t.wants(next.slot, &e.Val) {
			t.ch.unrepaired--
		} else if optional && !s.roomy() {
			t.ch.unrepaired--
			s.disk.refillDue = true
		} else if optional && s.roomIsSpokenFor() {
			return
		} else if queue == &f.repairs && t.spare(next.slot) {
			f.spares = append(f.spares, next)
		} else if queue == &f.repairs && next.askedAt == 0 && t.askWhoHolds(next.slot, &e.Val) {
			f.asked = append(f.asked, repair{t: t, slot: next.slot, askedAt: s.now.Mono})
		} else if from := next.supplier(&e.Val); from == nil {
			f.retries = append(f.retries, next)
		} else if s.hasRoom(repairFetch, from) {
			t.startFetch(next.slot, e.Val.Value, from, repairFetch, next.failures)
		} else if aside := &f.aside[from.site]; queue == &f.repairs && len(*aside) < policy.SetAside {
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
		if last := len(aside) - 1; last >= 0 && s.hasRoom(repairFetch, aside[last].from) {
			f.repairs, f.aside[site] = append(f.repairs, aside[last].repair), aside[:last]
			return true
		}
	}
	return false
}

// safeElsewhere reports whether both other sites are known to hold a segment, and neither is presumed down.
func (t *track) safeElsewhere(n timeline.Slot, e *entry) bool {
	return (e.sites() &^ t.ch.missed(n)).With(t.ch.s.site) == 1<<outcome.Sites-1
}

// spare reports whether a decided segment is in two places already, so that its repair can wait.
func (t *track) spare(n timeline.Slot) bool {
	return n < t.ch.archivedBelow() || t.safeElsewhere(n, &t.ledger.At(n).Val)
}

// askWhoHolds reports whether there was a live peer to ask that is not known to hold a segment.
// It answers with the outcome, in which it names itself if it does.
func (t *track) askWhoHolds(n timeline.Slot, e *entry) (asked bool) {
	if !t.ch.active() {
		return false
	}
	for _, p := range t.ch.membershipAt(n).peers {
		if t.ch.s.live(p) && !e.sites().Has(p.site) {
			t.ch.tell(p, &wire.Part{Track: t.index, From: n, To: n + 1})
			asked = true
		}
	}
	return asked
}

// supplier returns a live peer to fetch from, if there is one. Who holds a segment is only a hint, and so
// is who voted on it. So each failure moves a repair on to the next store that might have it.
func (r repair) supplier(e *entry) *peer {
	ch, s := r.t.ch, r.t.ch.s
	if !ch.active() {
		return nil
	}
	a, b := (s.site+1)%outcome.Sites, (s.site+2)%outcome.Sites
	if !e.sites().Has(a) {
		a, b = b, a
	}
	voters, named := ch.membershipAt(r.slot).peers, func(site outcome.Site) *peer { return s.peers[ch.tenures[site].At(r.slot).Store] }
	live := make([]*peer, 0, 4)
	for _, p := range [...]*peer{voters[a], voters[b], named(a), named(b)} {
		if s.live(p) && !slices.Contains(live, p) {
			live = append(live, p)
		}
	}
	switch either := len(live) > 1 && r.failures == 0 && r.t.safeElsewhere(r.slot, e); {
	case len(live) == 0:
		return nil
	case either && !s.hasRoom(repairFetch, live[0]):
		return live[1]
	}
	return live[r.failures%len(live)]
}
