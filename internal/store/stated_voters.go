package store

import (
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// statedVoters tells this site's encoder which of the site's stores votes on each slot, so that it uploads there.
func (ch *channel) statedVoters() (voters wire.Voters) {
	for _, set := range ch.voterSets {
		if set.IsEnd() {
			break
		}
		name, last := ch.s.nameAtSite(set.Members[ch.s.site].Store), len(voters.Stores)-1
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
func (s *Store) nameAtSite(id uint64) string {
	if id == s.id {
		return s.name
	}
	for _, other := range s.cluster.Sites[s.site].Stores {
		if config.NameID(other.Name) == id {
			return other.Name
		}
	}
	return ""
}
