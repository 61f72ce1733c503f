package membership

import (
	"lockstep/internal/outcome"
	"lockstep/internal/store/health"
)

// While a site is away, a slow member can be replaced only with its own vote. Each message through it may take seconds, and each slot
// that it keeps meanwhile adds to its backlog. So its ballot is not outbid, and its successor begins at the seal, however long the decision takes.

// slowMemberAt returns another site's member if it lags or has a slow disk, and the third cannot stand in. Otherwise it returns nil.
func (ch *Channel) slowMemberAt(site outcome.Site) *health.Peer {
	if site == ch.Site {
		return nil
	}
	peers := ch.peersOn(ch.voterSets.Last())
	if p := peers[site]; (p.Lags() || p.SlowDisk()) && !peers[ch.Site.Third(site)].Live() {
		return p
	}
	return nil
}

// isOnlySlow reports whether the ballot will seat a new member once its messages get through, and no other could do so sooner.
// That holds if one of the two who agree on it leads, the other is still heard, and the third is away.
func (ch *Channel) isOnlySlow() bool {
	if !ch.ally.IsHeard() {
		return false
	}
	third := ch.Site.Third(ch.ally.Site)
	return ch.reconfiguration.Promised.Leader() != third && !ch.peersOn(ch.voterSets.Last())[third].Live()
}
