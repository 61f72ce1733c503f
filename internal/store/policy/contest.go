package policy

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/store/gaprule"
)

// Contest is an undecided Slot with the timers that drive it. The timers are never stored.
//
// Invariant: it changes its records only through Slot's methods, but for Stage, which binds nothing.
// So no timer, however wrong, can bring about two outcomes.
type Contest struct {
	paxos.Slot
	Lent  [outcome.Sites]outcome.Value // copies at sites that cannot offer them: they are starting, or abstain
	Lost  [outcome.Sites]bool          // sites that have said that the bytes which they offered are gone; an offer cannot be taken back
	Flaws [outcome.Sites]outcome.Flaws // of this site's own copy, and of each peer's that it has offered
	Tardy outcome.SiteSet              // sites that were late in the last Step, and should be ejected

	Turned bool           // its route had turned to an offer from a pause, at the last Step; see missed.go
	Why    gaprule.Reason // for waiting or for a gap, at the last Step

	// Reprieved sites would have been written off, had two sites had room. This is stored: after a restart
	// nothing else tells the slot from an outage's, whose long wait would keep a full disk from emptying.
	Reprieved outcome.SiteSet

	seen       [outcome.Sites]progress // of the records, at the last Step
	changedAt  time.Duration
	firstCopy  moment // a complete copy became known, here or by an offer
	offered    [outcome.Sites]moment
	premature  outcome.SiteSet       // sites that had a copy while the scene was Early
	hadCopy    [outcome.Sites]moment // it has offered or lent one
	pairLacks  moment                // see pairCanGoOn
	overdue    moment
	inLine     moment // for a site whose fetches fail's bytes
	route      Route  // the last that it followed
	routedAt   time.Duration
	prepared   int          // how many ballots this site has started
	followed   paxos.Ballot // the last that it promised while in touch with the leader
	deliveries [outcome.Sites]delivery
	comparison
	gathering
}

// progress is how far a record has come. Its values change only with that.
type progress struct {
	offered, voted    bool
	stage             paxos.Stage
	promised, votedIn paxos.Ballot
}

// moment is since when something has been true.
type moment struct {
	set bool
	at  time.Duration
}

func (m *moment) note(holds bool, now time.Duration) {
	if holds != m.set {
		*m = moment{holds, now}
	}
}

// PutOff says that the sites are leaving the slot alone, so that a peer's silence until now does not count against it.
func (c *Contest) PutOff(now time.Duration) { c.overdue.at = now }

// OfferedFor returns how long a complete copy has been known of, or 0 if none is.
func (c *Contest) OfferedFor(now time.Duration) time.Duration {
	if !c.firstCopy.set {
		return 0
	}
	return now - c.firstCopy.at
}

// quiet reports whether the records have stood still for so long.
func (c *Contest) quiet(sc *Scene, d time.Duration) bool { return sc.over(sc.Now-c.changedAt, d) }

// Step makes every move that the scene calls for. If the site needs a peer's bytes to go on, it
// returns them; the caller reports its attempt with FetchBegan and FetchEnded.
func (c *Contest) Step(sc *Scene) (Fetch, bool) {
	c.Tardy = 0
	c.rank(sc)
	c.watch(sc)
	c.forgive(sc)
	c.advanceStage(sc)
	route, routed := c.follow(sc)
	if routed && route.Sender != c.Me && c.Mine().Stage == paxos.Waiting {
		// The third site too keeps its one offer, since it is the next receiver if either end dies.
		c.OfferHeld(sc, c.Records[route.Sender].Offer.Value)
	} else if routed && c.winsWithOwnCopy(sc) {
		c.OfferHeld(sc, sc.OwnCopy)
	} else {
		c.OfferHeld(sc, c.bestHeld(sc))
	}
	c.watch(sc)
	c.Join(sc)
	if route, routed = c.follow(sc); routed {
		c.watch(sc)
		wanted, fetches := c.FetchAlong(sc, route)
		return c.orGather(sc, wanted, fetches)
	}
	for _, peer := range c.Others() {
		if c.takesPart(sc, peer) && !c.overlooks(sc, c.Records[peer].Promised.Leader()) {
			c.Promise(peer)
		}
	}
	if b := c.Mine().Promised; c.inTouch(sc, b.Leader()) {
		c.followed = b
	}
	if c.shouldPrepare(sc) {
		c.Prepare()
		c.prepared++
	}
	c.propose(sc)
	c.watch(sc)
	wanted, fetches := c.nextFetch(sc)
	return c.orGather(sc, wanted, fetches)
}

func (c *Contest) watch(sc *Scene) {
	c.overdue.note(sc.Overdue, sc.Now)
	anyCopy, inLine := sc.hasCopy() && !sc.Peers[c.Me].RanksLast, false
	for site := range c.Records {
		r := &c.Records[site]
		if now := (progress{r.Offered(), r.Voted, r.Stage, r.Promised, r.VotedIn}); now != c.seen[site] {
			c.seen[site], c.changedAt = now, sc.Now
		}
		c.offered[site].note(r.Offered(), sc.Now)
		c.hadCopy[site].note(c.offered[site].set || !c.Lent[site].IsGap(), sc.Now)
		anyCopy = anyCopy || c.offered[site].set && !sc.Peers[site].RanksLast
		inLine = inLine || sc.inFetchFailingLine(outcome.Site(site))
	}
	c.inLine.note(inLine, sc.Now)
	c.firstCopy.note(anyCopy, sc.Now)
}

// bestHeld returns a copy here that a peer has offered, since that opens ballot 0, or else the first.
func (c *Contest) bestHeld(sc *Scene) outcome.Value {
	for _, site := range sc.Order {
		if v := c.Records[site].Offer.Value; sc.holds(v) && !c.isOutranked(sc, v) {
			return v
		}
	}
	if c.isOutranked(sc, sc.Held[0]) {
		return sc.OwnCopy
	}
	return sc.Held[0]
}

// Join votes in the highest ballot whose value is fixed, if the site can.
func (c *Contest) Join(sc *Scene) {
	if b, v, ok := c.Joinable(); ok {
		c.voteIfAble(sc, b, v)
	}
}

func (c *Contest) propose(sc *Scene) {
	if v, ok := c.plan(sc, true); ok {
		c.voteIfAble(sc, c.Mine().Promised, v)
	}
}

func (c *Contest) voteIfAble(sc *Scene, b paxos.Ballot, v outcome.Decree) {
	if !sc.Leased && (v.IsGap() || sc.holds(v.Value) && c.keepsSlotWhole(sc, v.Value)) {
		c.Vote(b, v)
	}
}

// plan returns a value that this site could see through a ballot of its own. With promised, only
// peers that have promised its present ballot count.
func (c *Contest) plan(sc *Scene, promised bool) (outcome.Decree, bool) {
	peers := c.Others()
	if sc.Peers[peers[0]].FetchFailing {
		slices.Reverse(peers[:]) // its vote would bind the ballot to bytes that do not come
	}
	for _, peer := range peers {
		v, bound, ok := c.Proposal(peer)
		if promised && !ok || !promised && !c.mayVote(sc, peer) {
			continue
		}
		if !bound {
			// After a pause, a "no copy" from a peer that is not yet live may be long out of date.
			v, ok = c.preferred(sc)
			if ok && c.isBarred(sc, v.Value) {
				break
			}
			if ok || sc.Peers[peer].Live && c.gapAgreed(sc) {
				return v, true
			}
		} else if v.IsGap() || c.obtainable(sc, v.Value) && !c.shuns(sc, v.Value) {
			return v, true
		}
	}
	return outcome.Decree{}, false
}

// preferred returns the obtainable offer that is first in the order of sites. A drained site may be early
// in that order as a route's receiver, which says nothing for its pictures.
// Copies that go with the slot's provenance come before all others, even one that this site holds and could not offer.
func (c *Contest) preferred(sc *Scene) (outcome.Decree, bool) {
	var odd outcome.Value
	for _, site := range sc.Order {
		if sc.Peers[site].Drained && c.hasUndrainedOffer(sc) {
			continue
		}
		v := c.Records[site].Offer.Value
		switch {
		case !c.obtainable(sc, v):
		case sc.isOdd(v):
			odd = cmp.Or(odd, v)
		default:
			return c.decree(sc, v, sc.Paused), true
		}
	}
	v := cmp.Or(c.Alternative(sc), odd)
	if !v.IsGap() {
		return c.decree(sc, v, sc.Paused), true
	}
	return outcome.Decree{Marks: sc.Marks, Cues: sc.Cues, Names: outcome.NamesOf(sc.GapInit, sc.Record)}, false
}

// hasUndrainedOffer reports whether the first obtainable offer of a site that is not drained has nothing against it.
func (c *Contest) hasUndrainedOffer(sc *Scene) bool {
	for _, site := range sc.Order {
		peer := &sc.Peers[site]
		v := c.Records[site].Offer.Value
		if !peer.Drained && c.obtainable(sc, v) && !sc.isOdd(v) {
			return !peer.RanksLast && !peer.Outranked && !peer.FetchFailing
		}
	}
	return false
}

// shouldPrepare starts the first ballot at once on the one site that is next in line. Any other
// waits until the slot has stood still: later for each place in line and each ballot already tried.
func (c *Contest) shouldPrepare(sc *Scene) bool {
	mine := c.Mine()
	isUnderWay := c.Leading() || c.awaitsSecondVote()
	if isUnderWay || mine.Promised == 0 && !c.needsBallot(sc) {
		return false
	}
	v, ok := c.plan(sc, false)
	if !ok {
		return false
	}
	_, joinable, open := c.Joinable()
	open = open && c.isWorthJoining(sc, joinable.Value)
	if open && sc.Leased {
		return false // its own vote is all that is missing
	}
	first := !open && (mine.Promised == 0 && !mine.Voted || c.orphaned(sc))
	couldLead := func(r paxos.Record) bool { return r.Holds(v.Value) || v.IsGap() && r.Stage >= paxos.NoCopy }
	line := sc.Order
	if v.IsGap() && !c.PeersEmpty() {
		// Two sites are doing without the third. They may see it differently, and so each rank the other first.
		line = [...]outcome.Site{0, 1, 2}
	}
	if first && c.firstInLine(sc, line, couldLead) {
		return true
	}
	if !c.keepsSlotWhole(sc, v.Value) {
		return false // it could not vote, and nor can the leader whose place it would take
	}
	if first && v.Value == c.Alternative(sc) && !v.IsGap() && c.suppliers(sc, v.Value) == 0 {
		return true // no record names that copy, so nobody is in line
	}
	wait := sc.stall()
	for _, site := range sc.Order[:slices.Index(sc.Order[:], c.Me)] {
		if c.takesPart(sc, site) {
			wait += sc.RepairAfter
		}
	}
	if v.IsGap() {
		wait /= 4 // nobody is fetching, and a gap is late already
		if leader := mine.Promised.Leader(); mine.Promised > 0 && c.takesPart(sc, leader) {
			wait = max(wait, 2*sc.Peers[leader].RoundTrip) // its vote takes one and two writes, and a new ballot would void it
		}
	}
	return c.quiet(sc, wait*time.Duration(min(max(c.prepared, 1), maxBackOff)))
}

// isWorthJoining reports whether a ballot for v can be expected to get this site's vote.
func (c *Contest) isWorthJoining(sc *Scene, v outcome.Value) bool {
	return v.IsGap() || c.atHand(sc, v) && !c.shuns(sc, v)
}

// needsBallot reports whether ballot 0 cannot decide the slot, since the offers differ or will not do, or there are none.
func (c *Contest) needsBallot(sc *Scene) bool {
	return c.differingOffers(sc) || !c.Alternative(sc).IsGap() || c.gapAgreed(sc)
}

// orphaned reports whether the leader of this site's ballot has dropped out since this site promised. Nobody is left to
// wait for then. One that it was never in touch with does not count, or two sites with a bad link would duel through the third.
func (c *Contest) orphaned(sc *Scene) bool {
	b := c.Mine().Promised
	return b > 0 && b == c.followed && !c.takesPart(sc, b.Leader())
}

// awaitsSecondVote reports whether this site has voted in the highest ballot that it knows of. A new one
// would have to carry the same value, so it would only add to the work of a peer that is slow to join.
func (c *Contest) awaitsSecondVote() bool {
	mine := c.Mine()
	return mine.Voted && !slices.ContainsFunc(c.Records[:], func(r paxos.Record) bool { return r.Promised > mine.VotedIn || r.Clashes(mine) })
}

// firstInLine reports whether this site is the best placed of those that take part and qualify.
func (c *Contest) firstInLine(sc *Scene, line [outcome.Sites]outcome.Site, qualifies func(paxos.Record) bool) bool {
	for _, site := range line {
		if c.takesPart(sc, site) && qualifies(c.Records[site]) {
			return site == c.Me
		}
	}
	return false
}

// anyPeer reports whether either of the other sites meets a condition.
func (c *Contest) anyPeer(meets func(outcome.Site) bool) bool {
	a, b := c.Me.Others()
	return meets(a) || meets(b)
}

// hasLivePeer reports whether either is in reach.
func (c *Contest) hasLivePeer(sc *Scene) bool {
	return c.anyPeer(func(peer outcome.Site) bool { return sc.Peers[peer].Live })
}

// mayVote reports whether a site can be counted on for a ballot. One that is starting can, once it has
// spoken of the slot: it does so only when it is needed, and votes when its old leases have run out.
func (c *Contest) mayVote(sc *Scene, site outcome.Site) bool {
	if site == c.Me {
		return true
	}
	peer, r := &sc.Peers[site], &c.Records[site]
	if !peer.Live || r.Stage == paxos.Abstains {
		return false
	}
	pairReady := sc.Peers[c.Me].ready() && sc.Peers[c.Third(site)].ready()
	return !peer.Starting || !pairReady && !r.IsBlank()
}

// takesPart reports whether a site can be left to lead or to fetch.
func (c *Contest) takesPart(sc *Scene, site outcome.Site) bool {
	return c.mayVote(sc, site) && c.inTouch(sc, site)
}

// inTouch reports whether both a site's words and its bytes reach this one.
func (c *Contest) inTouch(sc *Scene, site outcome.Site) bool {
	if site == c.Me {
		return true
	}
	// With no third site to vote, two that could not fetch from each other would each refuse the other's ballot.
	passedOver := (sc.Peers[site].FetchFailing || sc.Peers[site].RanksLast && c.premature.Has(site)) && c.mayVote(sc, c.Third(site))
	return sc.Peers[site].Live && !passedOver && !c.failing(sc, site)
}

// offerExpected reports whether a site's own copy is worth waiting for a little longer.
func (c *Contest) offerExpected(sc *Scene, site outcome.Site) bool {
	undeclared := c.Records[site].AwaitsCopy() && !c.dispensable(sc, site)
	return undeclared && c.takesPart(sc, site) && (!c.firstCopy.set || !sc.over(sc.Now-c.firstCopy.at, sc.RepairAfter))
}
