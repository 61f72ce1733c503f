package agreement

import (
	"slices"
	"time"

	"lockstep/internal/outcome"
)

// Contest is an undecided Slot with the timers that drive it. The timers are never stored.
type Contest struct {
	Slot
	Lent [outcome.Sites]outcome.Value // copies at sites that abstain, and so cannot offer them

	seen       [outcome.Sites]Record // the records at the last Step
	changedAt  time.Duration
	offeredAt  time.Duration // when the first offer became known
	offered    bool
	overdue    bool
	overdueAt  time.Duration
	prepared   int // how many ballots this site has started
	deliveries [outcome.Sites]delivery
}

// Quiet returns how long the records have stood still.
func (c *Contest) Quiet(now time.Duration) time.Duration { return now - c.changedAt }

// Step makes every move that the scene calls for. If the site needs a peer's bytes to go on, it
// returns them; the caller reports its attempt with FetchBegan and FetchEnded.
func (c *Contest) Step(sc *Scene) (Fetch, bool) {
	c.offer(sc)
	c.watch(sc)
	c.forgive(sc)
	c.advanceStage(sc)
	c.join(sc)
	for _, peer := range c.Others() {
		if sc.Peers[peer].Live && !c.failing(sc, peer) && !c.overlooks(sc, c.Records[peer].Promised.Leader()) {
			c.Promise(peer)
		}
	}
	if c.shouldPrepare(sc) {
		c.Prepare()
		c.prepared++
	}
	c.propose(sc)
	c.watch(sc)
	return c.nextFetch(sc)
}

func (c *Contest) watch(sc *Scene) {
	if sc.Overdue != c.overdue {
		c.overdue, c.overdueAt = sc.Overdue, sc.Now
	}
	if c.seen != c.Records {
		c.seen, c.changedAt = c.Records, sc.Now
		c.watchOffers(sc)
	}
}

func (c *Contest) watchOffers(sc *Scene) {
	if !c.offered {
		c.offeredAt = sc.Now
	}
	c.offered = c.Records[0].Offered() || c.Records[1].Offered() || c.Records[2].Offered()
}

func (c *Contest) join(sc *Scene) {
	if b, v, ok := c.Joinable(); ok {
		c.voteIfAble(sc, b, v)
	}
}

func (c *Contest) propose(sc *Scene) {
	if v, ok := c.plan(sc, true); ok {
		c.voteIfAble(sc, c.Mine().Promised, v)
	}
}

func (c *Contest) voteIfAble(sc *Scene, b Ballot, v outcome.Decree) {
	if !sc.Leased && (v.IsGap() || sc.holds(v.Value)) {
		c.Vote(b, v)
	}
}

// plan returns a value that this site could see through a ballot of its own. With promised, only
// peers that have promised its present ballot count.
func (c *Contest) plan(sc *Scene, promised bool) (outcome.Decree, bool) {
	for _, peer := range c.Others() {
		v, bound, ok := c.Proposal(peer)
		if promised && !ok || !promised && !c.mayVote(sc, peer) {
			continue
		}
		if !bound {
			// After a pause, a "no copy" from a peer that is not yet live may be long out of date.
			if v, ok = c.preferred(sc); ok || sc.Peers[peer].Live && c.gapAgreed(sc) {
				return v, true
			}
		} else if v.IsGap() || c.obtainable(sc, v.Value) {
			return v, true
		}
	}
	return outcome.Decree{}, false
}

// preferred returns the obtainable offer that is first in the order of sites. It waits a little for
// a better site's offer, so that pictures do not flip between encoders with every race.
func (c *Contest) preferred(sc *Scene) (outcome.Decree, bool) {
	for _, site := range sc.Order {
		if v := c.Records[site].Offer.Value; c.obtainable(sc, v) {
			return c.decree(v, sc.Paused), true
		}
		if c.offerExpected(sc, site) {
			break
		}
	}
	return outcome.Decree{}, false
}

// shouldPrepare starts the first ballot at once on the one site that is next in line. Any other
// waits until the slot has stood still: later for each place in line and each ballot already tried,
// and sooner if the present leader is no use from here.
func (c *Contest) shouldPrepare(sc *Scene) bool {
	mine := c.Mine()
	if c.Leading() || mine.Promised == 0 && !c.differingOffers(sc) && !c.gapAgreed(sc) {
		return false
	}
	v, ok := c.plan(sc, false)
	if !ok {
		return false
	}
	_, joinable, open := c.Joinable()
	open = open && (joinable.IsGap() || c.obtainable(sc, joinable.Value))
	wait := sc.stall()
	switch {
	case open:
	case mine.Promised == 0 && !mine.Voted:
		if c.firstInLine(sc, func(r Record) bool { return r.Holds(v.Value) || v.IsGap() && r.Stage >= NoCopy }) {
			return true
		}
	case mine.Promised > 0 && !c.takesPart(sc, mine.Promised.Leader()):
		// Not at once: a leader that only the third site hears may be about to succeed.
		wait /= 2
	}
	for _, site := range sc.Order[:slices.Index(sc.Order[:], c.Me)] {
		if c.takesPart(sc, site) {
			wait += sc.RepairAfter
		}
	}
	if v.IsGap() {
		wait /= 4 // nobody is fetching, and a gap is late already
	}
	return c.Quiet(sc.Now) > wait*time.Duration(min(max(c.prepared, 1), 4))
}

// firstInLine reports whether this site is the best placed of those that take part and qualify.
func (c *Contest) firstInLine(sc *Scene, qualifies func(Record) bool) bool {
	for _, site := range sc.Order {
		if c.takesPart(sc, site) && qualifies(c.Records[site]) {
			return site == c.Me
		}
	}
	return false
}

func (c *Contest) mayVote(sc *Scene, site outcome.Site) bool {
	peer := sc.Peers[site]
	return site == c.Me || peer.Live && !peer.Starting && c.Records[site].Stage != Abstains
}

// takesPart reports whether a site can be left to lead or to fetch.
func (c *Contest) takesPart(sc *Scene, site outcome.Site) bool {
	return c.mayVote(sc, site) && (site == c.Me || !c.failing(sc, site))
}

// offerExpected reports whether a site's own copy is worth waiting for a little longer.
func (c *Contest) offerExpected(sc *Scene, site outcome.Site) bool {
	r := c.Records[site]
	return c.takesPart(sc, site) && !r.Offered() && r.Stage == Waiting && sc.Now-c.offeredAt < sc.RepairAfter
}
