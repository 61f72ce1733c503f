package store

import (
	"slices"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/store/policy"
)

// A channel leaves a store's share when it is archived, is deleted before its start, or has moved to another group and that
// move is folded. The control log allows each only once the archives have every slot that the plan gave the store. So the
// store then drops all that it has of the channel.
//
// The log's word does not cover a slot on which the store voted because a move was late, a hole that the archives have reported, or a
// channel that a recovery of the log has lost. While the store has a copy of those that it does not know to be archived, it keeps the whole channel.

// lastPlan is what a store keeps of the newest plan that gave it a channel.
type lastPlan struct {
	edition uint64
	until   timeline.Slot // the end of the store's last tenure
}

func (p *lastPlan) code(c *codec.Coder) {
	codec.Uint(c, &p.edition)
	codec.Int(c, &p.until)
}

func (ch *channel) notePlan() {
	s := ch.s
	if s.cluster.Edition < ch.lastPlan.edition {
		return
	}
	ch.lastPlan = lastPlan{edition: s.cluster.Edition}
	for _, tenure := range ch.Tenures[s.site] {
		if tenure.Store == s.name {
			ch.lastPlan.until = tenure.To
		}
	}
}

// dropChannels drops those that have left the share. One checkpoint takes them all off the disk.
func (s *Store) dropChannels() {
	if !s.current || !s.self.Started() || s.clock.Since(s.droppedAt) < policy.ReleaseEvery {
		return
	}
	s.droppedAt = s.clock.Now.Mono
	s.channelList = slices.DeleteFunc(s.channelList, func(ch *channel) bool {
		hasLeft := ch.Cfg == nil && !ch.misfit && s.cluster.Edition > ch.lastPlan.edition
		if !hasLeft || s.book.LateCopies.KnowsChannel(ch.ID) || ch.HasAnyCopy(ch.mayBeUnarchived) {
			return false
		}
		ch.forgetVoterSets()
		ch.Drop()
		s.disk.Remove(ch.retention)
		delete(s.channels, ch.ID)
		return true
	})
}

// mayBeUnarchived reports whether neither the archives' reports nor the log vouch for a slot of a channel that has left the share.
func (ch *channel) mayBeUnarchived(n timeline.Slot) bool {
	logRecovered := ch.s.cluster.Edition/config.EditionsPerGeneration != ch.lastPlan.edition/config.EditionsPerGeneration
	passedOver := n < ch.retention.Archives.RecordedBelow()
	return !ch.retention.Archives.Proof().Twice.Has(n) && (logRecovered || passedOver || n >= ch.lastPlan.until)
}

// forgetVoterSets keeps the store from taking its first membership again, should the channel come back.
func (ch *channel) forgetVoterSets() {
	if len(ch.voterSets) > 0 {
		ch.s.memory = ch.s.memory.Forgetting(ch.voterSets.Last().Edition())
	}
}
