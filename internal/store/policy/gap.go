package policy

import (
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
)

// advanceStage says "no copy" on this site's own evidence alone, and gives up only when nothing
// more can be expected of either peer.
func (c *Contest) advanceStage(sc *Scene) {
	if sc.hasCopy() {
		return
	}
	if sc.Own != Missing {
		c.Records[c.Me].Stage = paxos.Waiting // again, if its clock had run ahead
		return
	}
	c.noteReprieves(sc)
	stage, others := paxos.NoCopy, c.Others()
	a, b := others[0], others[1]
	if c.writtenOff(sc, a) && (c.empty(b) || c.writtenOff(sc, b)) || c.writtenOff(sc, b) && c.empty(a) {
		stage = paxos.GivenUp
	}
	c.Hear(c.Me, paxos.Record{Stage: stage})
	if c.awaitsAgain(sc, a) || c.awaitsAgain(sc, b) {
		c.Records[c.Me].Stage = stage
	}
}

// awaitsAgain reports whether an old slot, or one that is being resent, may yet come from a peer within reach. This site
// then takes back having given up: it did so for the live edge's sake, and a third site would take it for a long wait.
// It need not before that site has said "no copy", since any promise that it then gives carries the new stage.
func (c *Contest) awaitsAgain(sc *Scene, peer outcome.Site) bool {
	lastHope := !c.empty(peer) && c.empty(c.Third(peer))
	return (sc.Old || c.resending(sc, peer)) && lastHope && sc.Peers[peer].Live && !c.writtenOff(sc, peer)
}

// gapAgreed needs the word of all three sites, or two that have each waited for the third
// themselves. So no site can force a gap alone, whatever its clock or its links, unless one of
// its peers abstains and has no word to give.
//
// Before the deadline a "no copy" only steers routes: a short copy may yet be followed by a complete one.
func (c *Contest) gapAgreed(sc *Scene) bool {
	mine, others := c.Mine(), c.Others()
	if !sc.Overdue && !sc.Subtitles || mine.Stage < paxos.NoCopy {
		return false
	}
	if sc.CuesDue || c.loanExpected(sc) {
		return false
	}
	for _, r := range c.Records {
		if c.obtainable(sc, r.Offer.Value) {
			return false
		}
	}
	// Having given up lasts, but with no second site's word this one must have no reason to wait now.
	seconds := func(peer outcome.Site) bool {
		stage := c.Records[peer].Stage
		return stage == paxos.GivenUp || stage == paxos.Abstains && c.writtenOff(sc, c.Third(peer))
	}
	return c.PeersEmpty() || mine.Stage == paxos.GivenUp && (seconds(others[0]) || seconds(others[1]))
}

// loanExpected reports whether a lent copy can be expected to come.
func (c *Contest) loanExpected(sc *Scene) bool {
	site, lent := c.lender(sc)
	return lent && (!c.failing(sc, site) || c.crossing(sc, site))
}

// PeersEmpty reports whether both peers have said that they have nothing to give.
func (c *Contest) PeersEmpty() bool {
	others := c.Others()
	return c.empty(others[0]) && c.empty(others[1])
}

// empty reports whether a site has said that it has nothing to give.
func (c *Contest) empty(site outcome.Site) bool {
	r := c.Records[site]
	return r.Stage == paxos.Abstains || r.Stage >= paxos.NoCopy && (!r.Offered() || c.Lost[site])
}

// writtenOff reports whether a peer has had its time to deliver a copy or say that it has none. It
// is the one place where time is weighed against media. A peer that is dead, starting, slow or pending
// the slot by its encoder is treated alike: it has Patience for a live slot, unless it is reprieved, and WaitForSite for an old one.
//
// While no two sites have room to save a slot, a gap gains no time. A peer out of reach is then waited for only if its
// last word was that it is full, since it may merely be unable to write its votes.
func (c *Contest) writtenOff(sc *Scene, site outcome.Site) bool {
	if c.empty(site) || c.Records[site].Offered() && c.delivers(sc, site) {
		return false
	}
	if sc.Dispensable[site] {
		return true
	}
	if c.crossing(sc, site) {
		return false
	}
	if _, waited := c.waitedFor(sc, site); sc.Aged && sc.over(waited, sc.WaitForSite) {
		return true
	}
	hadItsTime, peer := c.hadItsTime(sc, site), sc.Peers[site]
	if (peer.Live || peer.Full) && !sc.over(sc.Now, sc.RoomAt) {
		if hadItsTime {
			c.Spared = c.Spared.With(site)
		}
		return false
	}
	// A slot that has aged in that wait must not keep the pair from using the little room that it now has.
	return hadItsTime || c.Spared.Has(site) && sc.Aged && sc.HoldsUpRoom
}

// waitedFor returns an absent peer's time from when it went, and a present one's from when it could have spoken.
func (c *Contest) waitedFor(sc *Scene, site outcome.Site) (absent bool, waited time.Duration) {
	peer := sc.Peers[site]
	if !peer.Live || peer.Starting && peer.Silent >= PresumedDown {
		return true, peer.Silent
	}
	return false, sc.Now - max(c.overdue.at, peer.Since)
}

// hadItsTime reports whether a pair that can save slots waits no longer for a peer, though WaitForSite is not over.
func (c *Contest) hadItsTime(sc *Scene, site outcome.Site) bool {
	peer := sc.Peers[site]
	absent, waited := c.waitedFor(sc, site)
	if !sc.Aged {
		if peer.Live && c.Records[site].Offered() {
			// Its failing has taken a Patience already. Just after a meeting that proves little, since all
			// that had waited comes in one rush, and the edge is not yet due.
			return sc.Overdue && sc.timeWins() && sc.over(sc.Now-peer.Since, 2*RejoinSpread)
		}
		gone := !peer.Live && sc.over(min(waited, peer.Unheard), PresumedDown) // and not one that keeps restarting
		if peer.Unheard < sc.Late {
			// It outlived the slot and has not said "no copy", so it probably has one, and may only be restarting.
			waited = min(waited, sc.Now-c.overdue.at)
		}
		return gone || sc.Overdue && sc.timeWins() && sc.over(waited, sc.patience()) && !c.mayStillBring(sc, site)
	}
	// A drop-out that one of the pair saw, like a slot that waited only for room, is not an outage, whose media the third site alone may hold.
	witnessed := (sc.Witnessed || c.Spared.Has(site)) && sc.over(peer.Missed, PresumedDown) || c.Records[c.Third(site)].Stage == paxos.GivenUp
	return absent && witnessed && sc.over(waited, 2*RejoinSpread)
}

// timeWins reports whether a live slot may be given up to keep the edge on time. That needs a healthy
// pair. Stores that are all behind would only be blaming each other for a queue that is everywhere.
func (sc *Scene) timeWins() bool {
	if !sc.Overloaded {
		return true
	}
	sc.Due = min(sc.Due, sc.Now+Chores) // nothing else says when they have caught up
	return false
}

// overlooks reports whether a leader may want a gap for not having heard the third site's offer, or a loan. Unless
// it has given up too, this site then promises only once it has that copy, so that its own offer goes along.
func (c *Contest) overlooks(sc *Scene, leader outcome.Site) bool {
	r := c.Records[leader]
	return leader != c.Me && r.Stage >= paxos.NoCopy && !r.Offered() && !c.Mine().Offered() && c.Mine().Stage < paxos.GivenUp &&
		(c.obtainable(sc, c.Records[c.Third(leader)].Offer.Value) || c.loanExpected(sc))
}
