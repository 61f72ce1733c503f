package agreement

import (
	"slices"
	"time"

	"lockstep/internal/outcome"
)

// retryFetchAfter spaces the attempts on one site.
const retryFetchAfter = 100 * time.Millisecond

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
	atHand  outcome.Value // a copy of the site's whose bytes are here already
}

// idle reports whether another attempt may begin.
func (d delivery) idle(now time.Duration) bool {
	return !d.running && (d.at == 0 || now-d.at >= retryFetchAfter)
}

// FetchBegan records an attempt. Step asks for no other from that site until it has ended.
func (c *Contest) FetchBegan(from outcome.Site, now time.Duration) {
	c.deliveries[from].running, c.deliveries[from].at = true, now
}

// Fetching reports whether an attempt is under way.
func (c *Contest) Fetching() bool {
	return slices.ContainsFunc(c.deliveries[:], func(d delivery) bool { return d.running })
}

// Prefetched records that a fetch of v from that site would move no bytes, so nothing is gained by
// waiting for this site's own copy.
func (c *Contest) Prefetched(from outcome.Site, v outcome.Value) { c.deliveries[from].atHand = v }

// FetchEnded records the end of an attempt, and how long it took if it failed through the peer's
// fault. Any other end clears the peer's name.
func (c *Contest) FetchEnded(from outcome.Site, wasted, now time.Duration) {
	if wasted > 0 {
		wasted += c.deliveries[from].wasted + retryFetchAfter
	}
	c.deliveries[from] = delivery{at: now, wasted: wasted}
}

// forgive drops failures that are old, or that may be this site's own fault. The backlog is in
// no hurry, so there a site that has been away starts afresh.
func (c *Contest) forgive(sc *Scene) {
	for _, peer := range c.Others() {
		if d := &c.deliveries[peer]; !sc.Peers[c.third(peer)].Live || sc.Backlog && !sc.Peers[peer].Live || !d.running && sc.Now-d.at > 3*sc.patience() {
			d.wasted = 0
		}
	}
}

// failing reports whether a site has used up this one's patience, counting an attempt under way.
// That holds only while the third site is live: until then the fault may be here.
func (c *Contest) failing(sc *Scene, site outcome.Site) bool {
	d := c.deliveries[site]
	if d.running {
		d.wasted += sc.Now - d.at
	}
	return d.wasted >= sc.patience() && sc.Peers[c.third(site)].Live
}

func (c *Contest) delivers(sc *Scene, site outcome.Site) bool {
	return sc.Peers[site].Live && c.Records[site].Stage != Abstains && !c.failing(sc, site)
}

// lender returns a peer that abstains but can deliver a copy. Whoever fetches it offers it as its own.
func (c *Contest) lender(sc *Scene) (outcome.Site, bool) {
	for _, peer := range c.Others() {
		if !c.Lent[peer].IsGap() && sc.Peers[peer].Live && !c.failing(sc, peer) {
			return peer, true
		}
	}
	return 0, false
}

// obtainable reports whether v is media that this site holds or can expect to get.
func (c *Contest) obtainable(sc *Scene, v outcome.Value) bool {
	return sc.holds(v) || c.suppliers(sc, v) > 0
}

func (c *Contest) suppliers(sc *Scene, v outcome.Value) (n int) {
	for _, peer := range c.Others() {
		if c.Records[peer].Holds(v) && c.delivers(sc, peer) {
			n++
		}
	}
	return n
}

// nextFetch moves bytes only when waiting will not do: the slot is heading for a value that one
// site alone holds, and this site is the one best placed to be the second.
func (c *Contest) nextFetch(sc *Scene) (Fetch, bool) {
	for _, peer := range c.Others() {
		if d := c.deliveries[peer]; c.Records[peer].Holds(d.atHand) && sc.Held[0].IsGap() && d.idle(sc.Now) {
			return Fetch{d.atHand, peer}, true
		}
	}
	v := c.heading(sc)
	if site, ok := c.lender(sc); ok && v.IsGap() && sc.Held[0].IsGap() && c.Mine().Stage >= NoCopy {
		return Fetch{c.Lent[site], site}, c.deliveries[site].idle(sc.Now)
	}
	if v.IsGap() || sc.holds(v) || c.ownCopyDue(sc) {
		return Fetch{}, false
	}
	// Leaving it to the best placed site has failed if there is a second round, or no time to lose.
	urgent := c.Leading() || c.Mine().Promised.Round() > 1 || sc.Expired && !sc.Backlog
	if c.Quiet(sc.Now) < sc.stall() && !urgent {
		if c.suppliers(sc, v) > 1 && c.Quiet(sc.Now) < sc.RepairAfter || !c.differingOffers(sc) && c.matchExpected(sc) {
			return Fetch{}, false
		}
		// A site that has said nothing may be steadily slow; one that has spoken is ready to fetch.
		if !c.firstInLine(sc, func(r Record) bool { return !r.Holds(v) && (r != Record{} || r == c.Mine()) }) {
			return Fetch{}, false
		}
	}
	var best Fetch
	for _, site := range sc.Order {
		switch d := c.deliveries[site]; {
		case site == c.Me || !sc.Peers[site].Live || !c.Records[site].Holds(v):
		case d.running && !c.failing(sc, site):
			return Fetch{}, false
		case !d.idle(sc.Now):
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
	if open && (joinable.IsGap() || c.obtainable(sc, joinable.Value)) {
		return joinable.Value
	}
	// A promise in hand goes before one that a live peer might give.
	for _, promised := range [...]bool{true, false} {
		if v, ok := c.plan(sc, promised); ok {
			return v.Value
		}
	}
	if c.Quiet(sc.Now) < sc.stall() {
		return outcome.Value{}
	}
	for _, peer := range c.Others() {
		if v, bound := c.binding(peer); bound {
			return v.Value
		}
	}
	for _, peer := range c.Others() {
		if r := c.Records[peer]; r.Offered() && sc.Peers[peer].Live {
			return r.Offer.Value
		}
	}
	return outcome.Value{}
}

// ownCopyDue reports whether this site's encoder may yet deliver. It goes by the site's own view of
// the source, so a site that is steadily slow waits for its own copy, for up to a segment.
func (c *Contest) ownCopyDue(sc *Scene) bool {
	if c.Mine().Offered() || c.Mine().Stage != Waiting {
		return false
	}
	if max(sc.Now-c.offeredAt, sc.Trailing) > sc.Segment && (sc.Late > -sc.Segment || sc.Passed) {
		return false
	}
	return sc.Late <= sc.RepairAfter || sc.Arriving
}

func (c *Contest) matchExpected(sc *Scene) bool {
	others := c.Others()
	return c.offerExpected(sc, others[0]) || c.offerExpected(sc, others[1])
}
