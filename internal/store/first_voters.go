package store

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/voterset"
)

// takeFirstVoters begins the channel's chain with the voter set that its creation names, unless the store has that already.
func (ch *channel) takeFirstVoters() {
	s, creation := ch.s, ch.Cfg.Creation
	if len(ch.voterSets) > 0 && ch.voterSets.Last().Edition() >= creation.Edition {
		return
	}
	var stores [outcome.Sites]uint64
	for site, name := range s.cluster.FirstVoters(ch.Cfg) {
		stores[site] = config.NameID(name)
	}
	first := voterset.First(creation.Edition, stores)
	if len(ch.voterSets) > 0 {
		ch.addVoterSet(first)
		return
	}
	ch.voterSets = voterset.Chain{first}
	neverVoted := !creation.Imported && s.memory.Covers(creation.Edition)
	if ch.admissions != nil {
		if ch.keepUpgraded(ch.admissions) {
			return
		}
		neverVoted = true
	}
	ch.renounce()
	if neverVoted {
		ch.seized = 0
	}
}

// SetCurrent says whether the control log has lately had nothing newer than the store's plan, and all of that could be read.
func (s *Store) SetCurrent(current bool) { s.current = current }

// boundMemory lets a store that lost state be a first voter again, of the channels that are created from now on. A member
// of the log may be a moment behind, but an earlier incarnation voted only beside a peer that had the channel too.
func (s *Store) boundMemory() {
	if s.memory != voterset.Lost || !s.current || !s.self.Started() {
		return
	}
	newest := s.cluster.Edition
	for _, p := range s.peers.All() {
		newest = max(newest, p.Edition)
	}
	s.memory = voterset.After(newest)
	s.saveSelf()
}

// plannedVoterSet returns the stores that the cluster file names for slot n. Those that are on b keep their tokens.
func (ch *channel) plannedVoterSet(b voterset.Set, n timeline.Slot) voterset.Set {
	for site, tenures := range ch.Tenures {
		if id := config.NameID(tenures.At(n).Store); id != b.Members[site].Store {
			b.Members[site] = voterset.Member{Store: id}
		}
	}
	b.From = n
	return b
}

// followFile adds the voter sets that the cluster file plans up to a slot, with nobody's vote.
func (ch *channel) followFile(upTo timeline.Slot) {
	for n := ch.voterSets.Last().From; n <= upTo; n = min(ch.Tenures[0].At(n).To, ch.Tenures[1].At(n).To, ch.Tenures[2].At(n).To, ch.Cfg.NextChange(n)) {
		last := ch.voterSets.Last()
		next := ch.plannedVoterSet(last, n)
		if next.Ladder = last.Ladder.With(ladderAt(ch.Cfg, n)); next.Members != last.Members || next.Ladder != last.Ladder {
			next.Number++
			ch.addVoterSet(next)
		}
	}
}
