package membership

import (
	"lockstep/internal/outcome"
	"lockstep/internal/store/health"
)

// While a site is away, a slow member can be replaced only with its own vote. Each message through it may take seconds, and each slot
// that it keeps meanwhile adds to its backlog. So the other member does all that it can alone: it seals, and promises the slow one's ballot.
// That one then has a single write to make, for all its channels together. It does not wait for its own plan either, since the
// proposal shows that the two other stores have the move in theirs.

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

// sealForSlowMember invites a slow member to decide on the store that asks for its place, if that is due at once.
// A member with a later plan may know that the move is off.
func (ch *Channel) sealForSlowMember() {
	if ch.reconfiguration.Sealed() || ch.dueEnd() != 0 || ch.turnDue() {
		return
	}
	for site := range outcome.Site(outcome.Sites) {
		j := ch.joiners[site]
		if !ch.asks(j) {
			continue
		}
		p := ch.slowMemberAt(site)
		if p == nil || p.ID == j.Store || p.Edition > ch.Cluster.Edition || p.Versions.Reads < outcome.Accounted {
			continue
		}
		isDue := ch.Tenures[site].At(ch.dueAt(site)).From <= max(ch.Slot()+1, ch.Cfg.AssignedAtOnce(site))
		if wish := ch.wish().Sites[site]; isDue && wish.Store == j.Store && wish.From < ch.Cfg.End {
			ch.reconfiguration.Invite(site, max(wish.From, ch.voterSets.Last().From), ch.ownReach())
			ch.notePromise()
			ch.ally, ch.pending.Save = p, true
			return
		}
	}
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
