package policy

import (
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
)

// Fetch names bytes to get and the site to ask.
type Fetch struct {
	Value outcome.Value
	From  outcome.Site
}

// delivery is how fetching from one site has gone.
type delivery struct {
	running bool
	at      time.Duration // when the last attempt began or ended
	wasted  time.Duration // on attempts that failed through the site's fault
}

// idle reports whether another attempt may begin.
func (d delivery) idle(sc *Scene) bool {
	return !d.running && (d.at == 0 || sc.over(sc.Now-d.at, d.pause()))
}

// pause spaces attempts. It grows while they fail, or they would multiply with the slots that they hold up.
func (d delivery) pause() time.Duration { return min(max(RetryFetch, d.wasted/2), Recheck) }

// FetchBegan records an attempt. Step asks for no other from that site until it has ended.
func (c *Contest) FetchBegan(from outcome.Site, now time.Duration) {
	c.deliveries[from].running, c.deliveries[from].at = true, now
}

// Fetching reports whether an attempt is under way.
func (c *Contest) Fetching() bool {
	return slices.ContainsFunc(c.deliveries[:], func(d delivery) bool { return d.running })
}

// FetchEnded records the end of an attempt, and how long it took if it failed through the peer's
// fault. Any other end clears the peer's name.
func (c *Contest) FetchEnded(from outcome.Site, wasted, now time.Duration) {
	if wasted > 0 {
		wasted += c.deliveries[from].wasted + c.deliveries[from].pause()
	}
	c.deliveries[from] = delivery{at: now, wasted: wasted}
}

// forgive drops failures that are old, that may be this site's own fault, or that the peer's going explains.
func (c *Contest) forgive(sc *Scene) {
	for _, peer := range c.Others() {
		d := &c.deliveries[peer]
		alone, stale := !sc.Peers[c.Third(peer)].Live, !d.running && sc.Now-d.at > 3*sc.patience()
		went := !sc.Peers[peer].Live && !sc.Peers[peer].Lends
		if alone || stale || went {
			d.wasted = 0
		}
	}
}

// failing reports whether a site has used up this one's patience, counting an attempt under way.
// That holds only while the third site is live: until then the fault may be here.
func (c *Contest) failing(sc *Scene, site outcome.Site) bool {
	d := c.deliveries[site]
	usedUp := d.wasted >= sc.patience() || d.running && !sc.Busy && sc.over(d.wasted+sc.Now-d.at, sc.patience())
	// A turn behind fetches that all fail is as good as an attempt. Otherwise a crowd of slots would be given up a few at a time.
	usedUp = usedUp || sc.inFetchFailingLine(site) && sc.over(sc.Now-max(c.inLine.at, sc.Peers[site].FetchFailingSince), sc.patience())
	usedUp = usedUp || c.missedLastCall(sc, site)
	return usedUp && sc.Peers[c.Third(site)].Live
}

// crossing reports whether a site's copy is on its way over a link that is delivering, however slowly it gets
// to this slot. Such a site may be passed over for another's copy, but not for a gap. Only for a live slot that
// a healthy pair has seen from its start does time win, at the last moment that leaves a gap time to be listed.
func (c *Contest) crossing(sc *Scene, site outcome.Site) bool {
	d := c.deliveries[site]
	if asked := d.running || sc.InLine.Has(site); !asked || d.wasted >= sc.patience() || sc.over(sc.Now, sc.Peers[site].FlowsUntil) {
		return false
	}
	return sc.Old || sc.Unpaired || !sc.over(sc.Late, sc.lastCall())
}

func (sc *Scene) inFetchFailingLine(site outcome.Site) bool {
	return sc.Peers[site].FetchFailing && sc.InLine.Has(site)
}

func (c *Contest) delivers(sc *Scene, site outcome.Site) bool {
	return sc.Peers[site].Live && c.Records[site].Stage != paxos.Abstains && !c.Lost[site] && !c.failing(sc, site)
}

// lender returns a peer that has a copy but cannot offer it. Whoever fetches it offers it as its own.
// One that is outranked comes after the other, and one that is failing last. It is still worth asking, but holds up no gap.
func (c *Contest) lender(sc *Scene) (site outcome.Site, ok bool) {
	for _, peer := range c.Others() {
		if c.Lent[peer].IsGap() || !sc.Peers[peer].Lends {
			continue
		}
		if !ok || c.failing(sc, site) || c.outranked.Has(site) && !c.failing(sc, peer) {
			site, ok = peer, true
		}
	}
	return site, ok
}

// needsLoan reports whether this site should stop counting on its own encoder, and take a lent copy. It does
// not wait until it says "no copy": a store that keeps restarting may be gone again by then.
func (c *Contest) needsLoan(sc *Scene) bool {
	return c.Mine().Stage >= paxos.NoCopy || sc.Own != Arriving && sc.over(sc.Late, sc.RepairAfter)
}

// obtainable reports whether v is media that this site holds or can expect to get.
func (c *Contest) obtainable(sc *Scene, v outcome.Value) bool {
	return sc.holds(v) || c.suppliers(sc, v) > 0
}

// atHand reports whether v is obtainable without a site whose fetches fail.
func (c *Contest) atHand(sc *Scene, v outcome.Value) bool {
	return sc.holds(v) || c.anyPeer(func(peer outcome.Site) bool {
		return c.Records[peer].Holds(v) && c.delivers(sc, peer) && !sc.Peers[peer].FetchFailing
	})
}

func (c *Contest) suppliers(sc *Scene, v outcome.Value) (n int) {
	for _, peer := range c.Others() {
		if c.Records[peer].Holds(v) && c.delivers(sc, peer) {
			n++
		}
	}
	return n
}

// FetchAlong has the route's receiver get the sender's bytes, and the third site if it steps in or hedges.
func (c *Contest) FetchAlong(sc *Scene, route Route) (Fetch, bool) {
	v := c.Records[route.Sender].Offer.Value
	lacks := !v.IsGap() && !sc.holds(v)
	survivor, hedges := sc.Hedge(route, c.Me)
	hedges = hedges && sc.onTime() && !sc.OnStandby
	if hedges && lacks && c.Records[survivor].Holds(v) {
		return Fetch{v, survivor}, c.deliveries[survivor].idle(sc)
	}
	isNeeded := lacks && !c.peersSuffice(sc, v)
	wanted := isNeeded && (route.Receiver == c.Me || c.stepsIn(sc, route))
	return Fetch{v, route.Sender}, wanted && c.deliveries[route.Sender].idle(sc)
}

// nextFetch moves bytes only when waiting will not do: the slot is heading for a value that one
// site alone holds, and this site is the one best placed to be the second.
func (c *Contest) nextFetch(sc *Scene) (Fetch, bool) {
	v := c.heading(sc)
	if site, ok := c.lender(sc); ok && v.IsGap() && !sc.hasCopy() && c.needsLoan(sc) {
		return Fetch{c.Lent[site], site}, c.deliveries[site].idle(sc)
	}
	if v.IsGap() || sc.holds(v) || c.ownCopyDue(sc) || c.awaitsBetterCopy(sc, v) {
		return Fetch{}, false
	}
	// A leader cannot leave it to the best placed site, and nor can any once there is no time to lose.
	// After a pause every slot is overdue, and one whose bytes are at two sites needs no third.
	seconded := c.Turned && c.suppliers(sc, v) > 1
	hasNoTime := sc.isPressing() && !sc.Overloaded && !seconded
	urgent := c.Leading() || hasNoTime
	if !c.quiet(sc, sc.stall()) && !urgent {
		if c.suppliers(sc, v) > 1 && !c.quiet(sc, sc.RepairAfter) || !c.differingOffers(sc) && c.matchExpected(sc) {
			return Fetch{}, false
		}
		// A site that has said nothing may be steadily slow; one that has spoken is ready to fetch.
		// One that is cut off from the other peer cannot fetch from it.
		others := c.Others()
		lacks := func(r paxos.Record) bool { return !r.Holds(v) && (!r.IsBlank() || r == c.Mine()) }
		if !sc.apart(others[0], others[1]) && !c.firstInLine(sc, sc.Order, lacks) {
			return Fetch{}, false
		}
	}
	var best Fetch
	for _, site := range sc.Order {
		switch d := c.deliveries[site]; {
		case site == c.Me || !sc.Peers[site].Live || !c.Records[site].Holds(v):
		case d.running && !c.failing(sc, site):
			return Fetch{}, false
		case !d.idle(sc):
		case best.Value.IsGap() || d.wasted < c.deliveries[best.From].wasted:
			best = Fetch{v, site}
		}
	}
	return best, !best.Value.IsGap()
}

// heading returns the value that the slot is most likely to be decided for. When nothing is
// obtainable it returns something still worth trying, since a site that failed may recover.
func (c *Contest) heading(sc *Scene) outcome.Value {
	_, joinable, open := c.Joinable()
	if open && c.isWorthJoining(sc, joinable.Value) {
		return joinable.Value
	}
	// A promise in hand goes before one that a live peer might give.
	for _, promised := range [...]bool{true, false} {
		if v, ok := c.plan(sc, promised); ok {
			return v.Value
		}
	}
	if open && c.obtainable(sc, joinable.Value) {
		return joinable.Value
	}
	// Ballots that lead nowhere keep the records moving, so an overdue slot does not wait for them to stand still.
	if !sc.isPressing() && !c.quiet(sc, sc.stall()) {
		return outcome.Value{}
	}
	for _, peer := range c.Others() {
		if v, bound := c.Binding(peer); bound {
			return v.Value
		}
	}
	for _, peer := range c.Others() {
		if r := c.Records[peer]; r.Offered() && sc.Peers[peer].Live && !c.Lost[peer] {
			return r.Offer.Value
		}
	}
	return outcome.Value{}
}

// ownCopyDue reports whether this site's encoder may yet deliver. It goes by the site's own view of
// the source, so a site that is steadily slow waits for its own copy, for up to a segment.
// That segment is of running time, which overload stretches, so the wait for a live slot also ends at its deadline.
func (c *Contest) ownCopyDue(sc *Scene) bool {
	if !c.Mine().AwaitsCopy() || c.outranked.Has(c.Me) {
		return false
	}
	if sc.isPressing() && !sc.Unpaired {
		return false
	}
	if c.ownCopyOnlyQueues(sc) {
		return false
	}
	if begun := sc.Late > -sc.Segment || sc.Passed; begun && sc.over(sc.Now-c.firstCopy.at, sc.Segment) {
		return false
	}
	return sc.Own == Arriving || !sc.over(sc.Late, sc.RepairAfter)
}

// ownCopyOnlyQueues reports whether this site's copy is held up, and could only bring a ballot against the offer of its one peer.
func (c *Contest) ownCopyOnlyQueues(sc *Scene) bool {
	a, b := c.Me.Others()
	isOfNoUse := sc.Unmatched && sc.Evidence == nil && sc.Peers[a].Live != sc.Peers[b].Live
	return isOfNoUse && sc.Slack > 0 && !sc.Early
}

func (c *Contest) matchExpected(sc *Scene) bool {
	return c.anyPeer(func(peer outcome.Site) bool { return c.offerExpected(sc, peer) })
}
