package membership

import (
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
)

// StatedVoters tells this site's encoder which of the site's stores votes on each slot, so that it uploads there.
// The encoder asks five times a second, so the answer is kept. It is for reading.
func (ch *Channel) StatedVoters() wire.Voters {
	if ch.stated.by != ch.Cluster {
		ch.stated.by, ch.stated.Voters = ch.Cluster, ch.listVoters()
	}
	return ch.stated.Voters
}

// statedVoters is that answer, which holds until the plan changes or the memberships are drawn again.
type statedVoters struct {
	wire.Voters
	by *config.Cluster
}

func (ch *Channel) listVoters() (voters wire.Voters) {
	for _, set := range ch.voterSets {
		if set.IsEnd() {
			break
		}
		name, last := ch.nameAtSite(set.Members[ch.Site].Store), len(voters.Stores)-1
		voters.Number = set.Number
		switch {
		case last < 0:
			voters.Stores = config.Tenures{{From: config.Always, To: config.Forever, Store: name}}
		case voters.Stores[last].Store != name:
			voters.Stores[last].To = set.From
			voters.Stores = append(voters.Stores, config.Tenure{From: set.From, To: config.Forever, Store: name})
		}
	}
	voters.Stores = voters.Stores[max(0, len(voters.Stores)-wire.MaxVoters):]
	return voters
}

// nameAtSite returns the name of this site's store with that id, or "" if the plan has none.
func (ch *Channel) nameAtSite(id uint64) string {
	if id == ch.self.id {
		return ch.Store
	}
	for _, other := range ch.Cluster.Sites[ch.Site].Stores {
		if config.NameID(other.Name) == id {
			return other.Name
		}
	}
	return ""
}

// Answer tells a packager how far this store has voted, once for each voter set of its own that the question concerns.
// Of the last it says nothing once it has voted for a successor, which may be deciding slots by now.
func (ch *Channel) Answer(p *health.Peer, q wire.Question) {
	ch.RemindOfEnd(p)
	if !ch.Self.Started() {
		return
	}
	for i, b := range ch.voterSets {
		until, succeeded := config.Forever, i+1 < len(ch.voterSets) && !ch.voterSets[i+1].IsEnd()
		if succeeded {
			until = ch.voterSets[i+1].From
		}
		mayBeSucceeded := i+1 == len(ch.voterSets) && ch.reconfiguration.VotedIn != 0 && !ch.votedToEnd()
		if ch.sitsOn(b) && max(q.Next, b.From) < until && !mayBeSucceeded {
			a := &ch.Scratch.Answer
			*a = ch.leases.Testify(wire.Answer{Question: q, Store: ch.Store, Clear: a.Clear, End: ch.Cfg.End, VoterSet: b.Number, From: b.From, Until: until}, ch.AbstainsUntil())
			ch.Tell(p, a)
		}
	}
}
