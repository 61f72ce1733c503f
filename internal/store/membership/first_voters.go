package membership

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/voterset"
)

// takeFirstVoters begins the channel's chain with the voter set that its creation names, unless the store has that already.
func (ch *Channel) takeFirstVoters(lostState bool) {
	creation := ch.Cfg.Creation
	if len(ch.voterSets) > 0 && ch.voterSets.Last().Edition() >= creation.Edition {
		return
	}
	var stores [outcome.Sites]uint64
	for site, name := range ch.Cluster.FirstVoters(ch.Cfg) {
		stores[site] = config.NameID(name)
	}
	first := voterset.First(creation.Edition, stores)
	if len(ch.voterSets) > 0 {
		ch.addVoterSet(first)
		return
	}
	ch.voterSets = voterset.Chain{first}
	neverVoted := !creation.Imported && ch.self.Memory.Covers(creation.Edition)
	if ch.admissions != nil {
		if ch.keepUpgraded(ch.admissions, lostState) {
			return
		}
		neverVoted = true
	}
	ch.renounce()
	if neverVoted {
		ch.seized = 0
	}
}

// Standing is for the import of the plan into the control log.
func (ch *Channel) Standing() voterset.Standing {
	switch last := ch.voterSets.Last(); {
	case last.Number > 0:
		return voterset.Superseded
	case ch.sitsOn(last):
		return voterset.Sitting
	case ch.seized != 0:
		return voterset.Forgotten
	}
	return voterset.NeverVoted
}

// settleFirstVoters corrects the first voter set of a channel that is older than the log, at the sites that the import has settled.
// A store that has lost state since then answers to another token, and so gains no membership by it.
func (ch *Channel) settleFirstVoters() {
	for site, name := range ch.Cfg.Creation.Settled {
		first, id := ch.voterSets.Last(), config.NameID(name)
		if first.Number > 0 || name == "" || first.Members[site].Store == id {
			continue
		}
		first.Members[site] = voterset.Member{Store: id}
		ch.voterSets = voterset.Chain{first}
		ch.Unhear(voterset.BeforeAll, config.Forever, outcome.Only(outcome.Site(site)))
	}
}

// plannedVoterSet returns the stores that the plan names for slot n. Those that are on b keep their tokens.
func (ch *Channel) plannedVoterSet(b voterset.Set, n timeline.Slot) voterset.Set {
	for site, tenures := range ch.Tenures {
		if id := config.NameID(tenures.At(n).Store); id != b.Members[site].Store {
			b.Members[site] = voterset.Member{Store: id}
		}
	}
	b.From = n
	return b
}

// followPlan adds the voter sets that the plan plans up to a slot, with nobody's vote.
func (ch *Channel) followPlan(upTo timeline.Slot) {
	for n := ch.voterSets.Last().From; n <= upTo; n = min(ch.Tenures[0].At(n).To, ch.Tenures[1].At(n).To, ch.Tenures[2].At(n).To, ch.Cfg.NextChange(n)) {
		last := ch.voterSets.Last()
		next := ch.plannedVoterSet(last, n)
		if next.Ladder = last.Ladder.With(ladderAt(ch.Cfg, n)); next.Members != last.Members || next.Ladder != last.Ladder {
			next.Number++
			ch.addVoterSet(next)
		}
	}
}
