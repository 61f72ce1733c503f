package policy

import (
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
)

// A site whose store was out of service has not had its Patience: its copy may be at its encoder, or on its disk. Unless
// it says "no copy", it gets longer, within the time that promise 5 leaves. Its bytes have until the last call, however late it offers them.

// noteReprieves marks the sites that outlived a slot which a healthy pair has seen, and are restarting as it falls due.
func (c *Contest) noteReprieves(sc *Scene) {
	if !sc.Overdue || sc.Unpaired || sc.Late >= sc.lastCall() {
		return
	}
	for _, site := range c.Others() {
		if peer := sc.Peers[site]; (!peer.Live || peer.Starting) && peer.Unheard < sc.Late && !c.empty(site) {
			c.reprieved = c.reprieved.With(site)
		}
	}
}

// mayStillBring reports whether a live slot waits for a site that has given no word within its Patience. Just after
// a pause, that includes one in reach which has said that it expects a copy: its encoder is sending what it has kept.
func (c *Contest) mayStillBring(sc *Scene, site outcome.Site) bool {
	until := min(outcome.PauseSlots*sc.Segment-GapTime, Deadline(sc.Segment)+LongestReprieve)
	overElsewhere := c.Records[c.Third(site)].Stage == paxos.GivenUp // that site's input may be well ahead of this one's
	return c.reprieved.Has(site) && !overElsewhere && !sc.over(sc.Late, until) || c.resending(sc, site)
}

func (c *Contest) resending(sc *Scene, site outcome.Site) bool {
	expects := c.Expecting.Has(site) && sc.Peers[site].Live && c.Records[site].Stage == paxos.Waiting && !c.Records[site].Offered()
	return expects && !sc.over(sc.Now-sc.Peers[c.Third(site)].Since, Comeback)
}

// outstayed reports whether a site's reprieve is over, and time wins. It is then passed over, which needs a third
// site that can decide the slot with this one, and gains nothing once it has said that it has no copy.
func (c *Contest) outstayed(sc *Scene, site outcome.Site) bool {
	if third := c.Third(site); c.empty(site) || c.reprieved.Has(third) || !c.mayVote(sc, third) {
		return false
	}
	return c.reprieved.Has(site) && !sc.Aged && !sc.Unpaired && sc.over(sc.Late, sc.lastCall()) && sc.timeWins()
}
