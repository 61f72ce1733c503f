package config

import (
	"slices"

	"lockstep/internal/outcome"
)

// EditionsPerGeneration is how far Cluster.Edition jumps at each recovery of the control log. So every plan after a recovery
// outranks every plan before it, even one that the recovery has lost.
const EditionsPerGeneration = 1 << 32

// Creation is what the control log recorded when it created a channel, or last changed its fingerprint. It is zero for a
// channel that was read from a file.
type Creation struct {
	Edition uint64   // of the plan that the entry made
	Voters  VoterSet // see Cluster.FirstVoters
	// Imported says that the channel is older than the log. Voters are then those that it had at the import, and Edition is 0.
	Imported bool
	// Settled has, for an imported channel that was still on its first voter set, the member at each site where that is certain.
	Settled VoterSet
}

// FirstVoters returns the stores that decide a channel's first slots, and who votes after them.
func (c *Cluster) FirstVoters(ch *Channel) (voters VoterSet) {
	for site := range outcome.Site(outcome.Sites) {
		named, planned := ch.Creation.Voters[site], c.Tenures(site, ch)
		movedSince := ch.Creation.Imported && slices.ContainsFunc(planned[1:], func(t Tenure) bool { return t.Store == named })
		if named == "" || movedSince {
			named = planned[0].Store
		}
		voters[site] = named
	}
	return voters
}

// VotersAtStart returns the stores that the plan now gives a channel's first slot. They replace its first voters as soon as those agree.
func (c *Cluster) VotersAtStart(ch *Channel) (voters VoterSet) {
	for site := range outcome.Site(outcome.Sites) {
		voters[site] = c.Tenures(site, ch).At(ch.First).Store
	}
	return voters
}
