package store

import (
	"time"

	"lockstep/internal/agreement"
	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
	"lockstep/internal/wire"
)

const retryRepairsEvery = time.Second

// repair is a decided slot whose bytes this store may need.
type repair struct {
	t       *track
	slot    timeline.Slot
	askedAt time.Duration // when peers were asked whether they hold it; 0 if they were not
}

// needs reports whether a segment would be at fewer than two sites without this store: its site was
// counted as a holder, or another holder is presumed down.
func (t *track) needs(e *entry) bool {
	return !e.IsGap() && !e.held && e.Holders&t.ch.missed.With(t.ch.s.site) != 0
}

func (t *track) queueRepair(n timeline.Slot) {
	t.ch.unrepaired++
	t.ch.s.fetches.repairs = append(t.ch.s.fetches.repairs, repair{t: t, slot: n})
}

// takeStock queues, after a start, the repairs that the ledger calls for.
func (t *track) takeStock() {
	for i := range t.ledger {
		if t.needs(&t.ledger[i].Val) {
			t.queueRepair(t.ledger[i].From)
		}
	}
}

// mayHaveForgotten reports whether the store could have held slot n before it forgot. It then counts
// itself a holder: each store has its own Holders, and one peer's may name it where the other's does not.
func (ch *channel) mayHaveForgotten(n timeline.Slot) bool {
	grant := ch.grants.At(n)
	return ch.s.history.Now.Incarnation > 0 && (grant == nil || n < grant.Val)
}

// answerForAll does the same for the outcomes that a store still has when it forgets.
func (t *track) answerForAll() {
	for _, sp := range t.ledger {
		if e := sp.Val; !e.IsGap() && !e.Holders.Has(t.ch.s.site) {
			if !t.needs(&e) || sp.From < t.ch.archivedBelow() { // otherwise it is queued already
				t.queueRepair(sp.From)
			}
			e.Holders = e.Holders.With(t.ch.s.site)
			t.put(sp.From, sp.To, e)
		}
	}
}

// watchHolders makes up for a site once it is presumed down.
func (ch *channel) watchHolders() {
	missed := outcome.SiteSet(0)
	for site, look := range ch.looks(ch.slot()) {
		if look.Silent >= agreement.LongPatience || !look.Live && ch.missed.Has(outcome.Site(site)) {
			missed = missed.With(outcome.Site(site))
		}
	}
	news := missed &^ ch.missed
	if ch.missed = missed; news == 0 {
		return
	}
	if f := &ch.s.fetches; len(f.spares) > 0 {
		f.repairs, f.spares = append(f.spares, f.repairs...), nil // some are safe no longer
	}
	for _, t := range ch.tracks {
		for _, e := range t.ledger[t.ledger.Search(ch.archivedBelow()):] {
			if t.needs(&e.Val) && !e.Val.Holders.Has(ch.s.site) {
				t.queueRepair(e.From)
			}
		}
	}
}

func (s *Store) tickRepairs() {
	f := &s.fetches
	for ; len(f.asked) > 0 && s.since(f.asked[0].askedAt) >= resendEvery; f.asked = f.asked[1:] {
		f.repairs = append(f.repairs, f.asked[0])
	}
	if s.since(f.retriedAt) >= retryRepairsEvery && len(f.retries) > 0 {
		f.repairs, f.retries = append(f.retries, f.repairs...), nil
		f.retriedAt, f.rounds = s.now.Mono, f.rounds+1
	}
	s.startRepairs()
}

// startRepairs restores the segments that may be at one site only, and then the rest.
func (s *Store) startRepairs() {
	f := &s.fetches
	if s.since(s.startedAt) < rejoinSpread {
		return // until both peers can be asked, every segment looks alone
	}
	for len(f.repairs) > 0 || len(f.spares) > 0 && len(f.asked) == 0 {
		queue := &f.repairs
		if len(f.repairs) == 0 {
			queue = &f.spares
		}
		next := (*queue)[len(*queue)-1]
		t, e := next.t, next.t.ledger.At(next.slot)
		archived := next.slot < t.ch.archivedBelow()
		if e == nil || !t.needs(&e.Val) || !e.Val.Holders.Has(s.site) && archived {
			t.ch.unrepaired--
		} else if queue == &f.repairs && (archived || t.safeElsewhere(&e.Val)) {
			f.spares = append(f.spares, next)
		} else if queue == &f.repairs && next.askedAt == 0 && t.askWhoHolds(next.slot, &e.Val) {
			f.asked = append(f.asked, repair{t, next.slot, s.now.Mono})
		} else if from := t.supplier(next.slot, &e.Val); from == nil {
			f.retries = append(f.retries, next)
		} else if f.hasRoom(repairLane, from) {
			t.startFetch(next.slot, e.Val.Value, from, repairLane)
		} else {
			return
		}
		*queue = (*queue)[:len(*queue)-1]
	}
}

// safeElsewhere reports whether both other sites are known to hold a segment, and neither is presumed down.
func (t *track) safeElsewhere(e *entry) bool {
	return (e.sites() &^ t.ch.missed).With(t.ch.s.site) == 1<<outcome.Sites-1
}

// askWhoHolds reports whether there was a live peer to ask that is not known to hold a segment.
// It answers with the outcome, in which it names itself if it does.
func (t *track) askWhoHolds(n timeline.Slot, e *entry) (asked bool) {
	if !t.ch.active() {
		return false
	}
	for _, p := range t.ch.seatAt(n).peers {
		if t.ch.s.live(p) && !e.sites().Has(p.site) {
			t.ch.tell(p, &wire.Part{Track: t.index, From: n, To: n + 1})
			asked = true
		}
	}
	return asked
}

// supplier returns a live peer to fetch from, if there is one.
func (t *track) supplier(n timeline.Slot, e *entry) *peer {
	s := t.ch.s
	if !t.ch.active() {
		return nil
	}
	// Who holds a segment is only a hint, so every fourth round of retries goes against it.
	const contraryEvery = 4
	contrary := s.fetches.rounds%contraryEvery == contraryEvery-1
	peers := t.ch.seatAt(n).peers
	first, second := peers[(s.site+1)%outcome.Sites], peers[(s.site+2)%outcome.Sites]
	if !e.sites().Has((s.site + 1) % outcome.Sites) {
		first, second = second, first
	}
	if contrary {
		first, second = second, first
	}
	for _, p := range []*peer{first, second} {
		if s.live(p) {
			return p
		}
	}
	return nil
}
