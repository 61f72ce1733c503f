package store

import (
	"slices"

	"lockstep/internal/agreement"
	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
	"lockstep/internal/wire"
)

// seat is a range of slots in which the cluster file names the same three voters.
//
// The file only proposes. A store speaks for its site where it has a grant, and hears another site
// only from the store that its fence names. A store that a channel moves to, and one that forgot,
// get a grant alike: both peers move their fences to it and say how far they have got, and it votes
// only above that.
type seat struct {
	from, to timeline.Slot
	mine     bool
	until    timeline.Slot        // the end of this site's tenure, which may span later seats
	peers    [outcome.Sites]*peer // nil for this site, and for a site with no store

	nonce    uint64
	admitted outcome.SiteSet
	clear    timeline.Slot // the highest that the sites in admitted have given
}

// role is what a store does about a slot.
type role uint8

const (
	learner   role = iota // asks for the outcome, and no more
	abstainer             // also tells its peers not to wait for it
	voter
)

func (ch *channel) takeSeats() {
	s := ch.s
	var tenures [outcome.Sites]config.Tenures
	for site := range tenures {
		tenures[site] = s.cluster.Tenures(outcome.Site(site), ch.cfg)
	}
	for from := wire.InitSlot; from < config.Forever; {
		next := seat{from: from, to: config.Forever}
		for site := range tenures {
			tenure := tenures[site].At(from)
			next.to = min(next.to, tenure.To)
			if outcome.Site(site) == s.site {
				next.mine, next.until = tenure.Store == s.name, tenure.To
			} else {
				next.peers[site] = s.peers[tenure.Store]
			}
		}
		if !next.mine {
			ch.grants.Delete(next.from, next.to)
		}
		ch.seats, from = append(ch.seats, next), next.to
	}
	ch.resetClaims()
}

// displaces reports whether a file that this store never saw may have given a new channel's first
// slots to another store of its site. If two sites differ so, neither could admit the other.
func (ch *channel) displaces(earlier *config.Cluster) bool {
	s, then := ch.s, *ch.cfg
	if earlier == nil {
		earlier, then.First = s.cluster, min(then.First, then.SlotFrom(s.settled))
		if from := earlier.Tenures(s.site, &then).At(ch.cfg.First).From; from > then.First {
			then.First = from - 1 // other sites' earlier moves do not count
		}
	}
	for site := range outcome.Site(outcome.Sites) {
		if moved := earlier.Tenures(site, &then)[0].Store != s.cluster.Tenures(site, ch.cfg)[0].Store; moved != (site == s.site) {
			return false
		}
	}
	return true
}

func (ch *channel) seatAt(n timeline.Slot) *seat {
	i := 0
	for i < len(ch.seats)-1 && n >= ch.seats[i].to {
		i++
	}
	return &ch.seats[i]
}

func (ch *channel) hasSeat() bool {
	return slices.ContainsFunc(ch.seats, func(s seat) bool { return s.mine })
}

// roleAt returns the store's role in slot n, and the slot at which that may change.
func (ch *channel) roleAt(n timeline.Slot) (role, timeline.Slot) {
	switch grant := ch.grants.At(n); {
	case grant == nil:
		_, end := ch.grants.Hole(n, config.Forever)
		return learner, end
	case !ch.s.started():
		return learner, grant.To
	case n < grant.Val:
		return abstainer, min(grant.Val, grant.To)
	default:
		return voter, grant.To
	}
}

// dealsWith reports whether p speaks for its site on slot n, and the slot at which that may change.
func (ch *channel) dealsWith(p *peer, n timeline.Slot) (bool, timeline.Slot) {
	if fence := ch.fences[p.site].At(n); fence != nil {
		return fence.Val == p.id, fence.To
	}
	_, end := ch.fences[p.site].Hole(n, config.Forever)
	return false, end
}

// granted reports whether the store has a grant for all of [from, to) that is still to be decided.
func (ch *channel) granted(from, to timeline.Slot) bool {
	if ch.initsDecided() {
		from = max(from, ch.floor.Below)
	}
	from, to = ch.grants.Hole(from, to)
	return from >= to
}

// grant fills the holes in the store's grants within [from, to), and trusts the cluster file on who
// its peers there are.
func (ch *channel) grant(from, to, votesFrom timeline.Slot) {
	for {
		start, end := ch.grants.Hole(from, to)
		if start >= end {
			return
		}
		ch.grants.Set(start, end, max(start, votesFrom))
		for _, seat := range ch.seats {
			for site, p := range seat.peers {
				if p != nil {
					ch.fences[site].Set(max(start, seat.from), min(end, seat.to), p.id)
				}
			}
		}
	}
}

// looks returns how the peers of slot n look.
func (ch *channel) looks(n timeline.Slot) (looks [outcome.Sites]agreement.Peer) {
	s, peers := ch.s, &ch.seatAt(n).peers
	a, b := (s.site+1)%outcome.Sites, (s.site+2)%outcome.Sites
	looks[a], looks[b] = s.look(peers[a], peers[b]), s.look(peers[b], peers[a])
	for site, p := range peers {
		if looks[site].Live {
			seated, _ := ch.dealsWith(p, n)
			looks[site].Starting = looks[site].Starting || !seated
		}
	}
	return looks
}
