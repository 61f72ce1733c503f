package policy

import (
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/store/evidence"
)

// Package evidence says which copy is best. This file keeps the others from being decided.
//
// Two offers of the same bytes decide a slot, and cannot be taken back. So while a site is comparing, it offers nothing
// but its own copy, and that only if nothing speaks against it. A site that is outranked keeps its one offer for the winner's
// bytes: it sends on no route, but can still receive, so ballot 0 decides even if two sites have lost.
//
// Invariant: every wait here is bounded, and none goes on once two sites have said "no copy". So none makes a gap.

// comparison is where a slot's evidence stood at the last Step.
type comparison struct {
	comparing bool            // more evidence is awaited
	outranked outcome.SiteSet // a better copy than these sites' can be had
	filled    moment          // when its own copy came, after it had said "no copy"

	began, contested, doubted moment
}

// Comparing reports whether the last Step waited for more evidence.
func (c *Contest) Comparing() bool { return c.comparing }

// wins reports whether some site is outranked, and this one is not.
func (c *Contest) wins() bool { return c.outranked != 0 && !c.outranked.Has(c.Me) }

// weigh brings the comparison up to date. Sites in unfit outrank nobody.
func (c *Contest) weigh(sc *Scene, unfit outcome.SiteSet) {
	if sc.Evidence == nil {
		c.comparison = comparison{}
		return
	}
	if c.comparing {
		c.routedAt = sc.Now // nobody on the route is to blame for this wait
	}
	inReach := c.hasLivePeer(sc)
	c.began.note(inReach, sc.Now)
	c.comparing, c.outranked = c.unsettled, 0
	for site := range outcome.Site(outcome.Sites) {
		c.comparing = c.comparing || c.awaitsEvidence(sc, site)
	}
	c.contested.note(inReach && !c.comparing && sc.Evidence.Contested(), sc.Now)
	for site := range outcome.Site(outcome.Sites) {
		for better := range outcome.Site(outcome.Sites) {
			if sc.Evidence.Beats(better, site) && !unfit.Has(better) && c.maySupply(sc, better, site) {
				c.outranked = c.outranked.With(site)
			}
		}
	}
	sc.Unmatched = sc.Unmatched || c.outranked != 0
}

// awaitsEvidence reports whether a site's evidence is still worth waiting for. One that has offered without any will send none.
func (c *Contest) awaitsEvidence(sc *Scene, site outcome.Site) bool {
	record, peer := c.Records[site], &sc.Peers[site]
	if record.Offered() || !peer.Live || peer.Incomplete {
		return false
	}
	wait, waited := sc.Evidence.Awaits(site), sc.Now-c.began.at
	if record.Stage != paxos.Waiting {
		suspect := wait == evidence.LongWait || wait == evidence.ProgrammeWait
		return suspect && sc.Evidence.KeepUp.Has(site) && c.lacksAlone(sc, site) && sc.hasTimeLeft()
	}
	switch wait {
	case evidence.GapWait:
		return !sc.Overdue || !sc.over(waited, sc.RepairAfter)
	case evidence.ProgrammeWait:
		// No encoder of the channel's programme is on time, so publishing waits, as it does if all of them lag.
		return sc.Evidence.Lag.Has(site) && !sc.over(waited, LongestLag) || !sc.outOfTime(waited) || sc.hasTimeLeft()
	case evidence.LongWait:
		return !sc.outOfTime(waited) || sc.hasTimeLeft()
	case evidence.CheckWait:
		if sc.Overloaded && !sc.over(waited, sc.RepairAfter) {
			return true // a site's status may be waiting in a queue
		}
		return peer.Prompt && peer.HasInput && !sc.outOfTime(waited)
	case evidence.BriefWait:
		return peer.Prompt && peer.HasInput && !sc.Overdue && !sc.over(waited, sc.RepairAfter)
	default:
		return false
	}
}

// lacksAlone reports whether a site has said "no copy" of a slot that both others have. Its input may only have been held up,
// and no gap can come of waiting to see.
func (c *Contest) lacksAlone(sc *Scene, site outcome.Site) bool {
	has := func(other outcome.Site) bool { return sc.Evidence.Set[other].Stated() && !c.empty(other) }
	a, b := site.Others()
	return c.Records[site].Stage == paxos.NoCopy && has(a) && has(b)
}

// hasTimeLeft reports whether a copy that came now could still be listed within promise 5.
func (sc *Scene) hasTimeLeft() bool {
	return !sc.Overdue || !sc.over(sc.Late, LastDeadline(sc.Segment))
}

// maySupply reports whether the copy of which a site has given evidence can still be expected to reach a second site, in place of a loser's.
func (c *Contest) maySupply(sc *Scene, site, loser outcome.Site) bool {
	record := c.Records[site]
	reachable := site == c.Me || c.delivers(sc, site) && !sc.Peers[site].FetchFailing
	waited := sc.Now - c.contested.at
	if record.Offered() {
		return reachable && !sc.over(waited, sc.Segment) // a worse copy would have as far to go
	}
	// A site that fills a slot from the other input has usually said "no copy" first.
	fills := record.Stage == paxos.NoCopy && sc.Evidence.Set.Mixed() || c.lacksAlone(sc, site)
	inTime := !sc.outOfTime(waited) || sc.Evidence.Set[loser].OtherProgramme && !sc.over(waited, sc.Segment)
	return reachable && (record.Stage == paxos.Waiting || fills) && inTime
}

// outOfTime reports whether a wait for a better copy is over. It lasts a segment, but a live slot that is overdue has
// only as long as a route waits.
func (sc *Scene) outOfTime(waited time.Duration) bool {
	return sc.over(waited, sc.Segment) || sc.isPressing() && sc.over(waited, sc.routeWait())
}

// rankByEvidence puts the outranked sites last, the worst at the very end. The winner's time is limited,
// so no route waits for a sender that has yet to show a copy.
func (c *Contest) rankByEvidence(sc *Scene) {
	if c.outranked == 0 {
		return
	}
	for site, e := range sc.Evidence.Set {
		sc.Peers[site].Outranked = !e.Stated() && !c.Records[site].Offered()
	}
	for level := 1; level < outcome.Sites; level++ {
		for site := range outcome.Site(outcome.Sites) {
			if !c.outranked.Has(site) || sc.Evidence.Ranking[site].Level != level {
				continue
			}
			sc.Peers[site].Outranked = true
			if c.Records[site].Offered() && !c.seconded(site) {
				sc.rankLast(outcome.Only(site)) // with its offer spent, it cannot receive either
			}
		}
	}
}

// isOutranked reports whether v is a copy that a better one should be published in place of. In a contested slot that
// goes for any fetched copy which no winner stands behind, since a loser may have lent it and then taken the loan back.
func (c *Contest) isOutranked(sc *Scene, v outcome.Value) bool {
	if c.outranked == 0 || v.IsGap() {
		return false
	}
	for site := range outcome.Site(outcome.Sites) {
		offers, lends := c.Records[site].Offer.Value == v, c.Lent[site] == v && sc.Evidence.Set[site].Stated()
		hasWinner := (offers || lends) && !c.outranked.Has(site)
		if hasWinner || offers && c.seconded(site) {
			return false
		}
	}
	return v != sc.OwnCopy || c.outranked.Has(c.Me)
}

// mayOffer reports whether the evidence lets this site offer v now. One that has said "no copy", and then gets its own, must offer that at once,
// lest the slot be given up.
func (c *Contest) mayOffer(sc *Scene, v outcome.Value) bool {
	if sc.Evidence == nil || v == sc.OwnCopy && c.Mine().Stage != paxos.Waiting && !c.wouldDecideEarly(sc, v) {
		return true
	}
	// The loser may not be waiting for the third site, and would then take the winner's waiting for a failure to supply.
	// A copy of the inactive input wins only for want of a track, which the third site may yet bring.
	isActive := sc.Evidence.Set[c.Me].Input == sc.Evidence.Active
	winsOfTwo := c.wins() && (isActive || c.Empty() != 0)
	harmless := v == sc.OwnCopy && (!sc.Evidence.Suspect(c.Me) || winsOfTwo) && !c.unsettled
	return !c.isOutranked(sc, v) && (harmless || !c.comparing) && !c.doubtsPause(sc)
}

// winsWithOwnCopy reports whether this site's copy is among the best of a contested slot, and is on its disk or about to be. A sender offers
// that, though it may have fetched another winner's before its own evidence came. Otherwise the pictures would change site for one slot.
func (c *Contest) winsWithOwnCopy(sc *Scene) bool {
	isBest := c.wins() && sc.Evidence.Set[c.Me].Measured
	hasOwn := sc.holds(sc.OwnCopy) || sc.OwnCopy.IsGap() && sc.Own == Arriving
	return isBest && hasOwn && c.Mine().Stage == paxos.Waiting
}

// doubtsPause reports whether this site may only have missed the outcome whose lack makes a slot paused, as one that has just started has.
// A peer's unmarked offer would tell it so, but losers make none. So the winner gives their outcomes time to come.
func (c *Contest) doubtsPause(sc *Scene) bool {
	c.doubted.note(sc.Paused && c.wins() && !sc.Overdue, sc.Now)
	return c.doubted.set && !sc.over(sc.Now-c.doubted.at, sc.RepairAfter)
}

// wouldDecideEarly reports whether an offer of this site's own copy could match a peer's while a better copy may still come.
// Of two sites that have said "no copy", the second gives the first's offer time to arrive, if its own copy is suspect.
func (c *Contest) wouldDecideEarly(sc *Scene, own outcome.Value) bool {
	if !c.comparing && !c.outranked.Has(c.Me) {
		return false
	}
	c.filled.note(true, sc.Now)
	yields := sc.Evidence.Suspect(c.Me) && !sc.Overdue && !sc.over(sc.Now-c.filled.at, sc.RepairAfter)
	for _, peer := range c.Others() {
		record := c.Records[peer]
		mayOfferFirst := peer < c.Me && record.Stage == paxos.NoCopy && !record.Offered()
		if record.Offer.Value == own || yields && mayOfferFirst {
			return true
		}
	}
	return false
}
