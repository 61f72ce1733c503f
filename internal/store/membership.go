package store

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/voterset"
	"lockstep/internal/store/membership"
	"lockstep/internal/store/policy"
)

// applyVoters carries out what a change of the channel's membership asks for.
func (ch *channel) applyVoters(do membership.Actions) {
	if do.Reopen {
		ch.opened = ch.LowWatermark.Below
	}
	if do.Halt != "" {
		ch.halt(do.Halt)
	}
	if do.Save {
		ch.save()
	}
	if do.EndedEarly {
		ch.s.log.Warn("a channel has ended before this store's plan says, and stays ended: the store is behind with the plan, or an extension came too late", "channel", ch.Cfg.Name)
	}
}

// noteReturn ends the store's time as one that lost state, once it has a membership again or needs none.
func (s *Store) noteReturn() {
	if !s.lostState || !s.self.Started() {
		return
	}
	seated := func(ch *channel) bool { return ch.Active() && ch.voters.OnLastSet() }
	waits := func(ch *channel) bool { return ch.Active() && ch.voters.AwaitsMembership(ch.voters.DueSlot()) }
	if slices.ContainsFunc(s.channelList, seated) || !slices.ContainsFunc(s.channelList, waits) {
		s.lostState = false
		s.saveSelf()
		s.log.Info("both other sites have admitted this store")
	}
}

// standings returns nil unless the plan has yet to be imported.
func (s *Store) standings() map[string]voterset.Standing {
	if !s.cluster.Inherited {
		return nil
	}
	all := map[string]voterset.Standing{}
	for _, ch := range s.channelList {
		if ch.Cfg != nil {
			all[ch.Cfg.Name] = ch.voters.Standing()
		}
	}
	return all
}

// SetCurrent says whether the control log has lately had nothing newer than the store's plan, and all of that could be read.
func (s *Store) SetCurrent(current bool) { s.current = current }

// followCurrentPlan does what only a plan that is known to be the newest can justify.
func (s *Store) followCurrentPlan() {
	if !s.current || !s.self.Started() {
		return
	}
	if s.member.BoundMemory(s.cluster.Edition, s.peers.All()) {
		s.saveSelf()
	}
	if s.clock.Since(s.droppedAt) >= policy.ReleaseEvery {
		s.droppedAt = s.clock.Now.Mono
		if slices.ContainsFunc(s.channelList, (*channel).readyToDrop) {
			s.planCheckpoint()
		}
	}
}

// readyToDrop reports whether the channel has left the share, and has nothing that is still needed.
func (ch *channel) readyToDrop() bool {
	hasLeft := ch.voters.HasLeft() && !ch.misfit
	return hasLeft && ch.lateCopies.KeepUndecided() && !ch.LateCopies.KnowsChannel(ch.ID) && !ch.HasAnyCopy(ch.mayBeUnarchived)
}

// dropChannels drops those that are ready, as a checkpoint ends. That takes them off the disk.
func (s *Store) dropChannels() {
	if !s.current || !s.self.Started() {
		return
	}
	s.channelList = slices.DeleteFunc(s.channelList, func(ch *channel) bool {
		if !ch.readyToDrop() {
			return false
		}
		ch.voters.Forget()
		ch.Drop()
		s.disk.Remove(ch.retention)
		s.lateCopies.Remove(ch.lateCopies)
		for _, p := range s.peers.All() {
			p.Unsent.Remove(ch.ID)
		}
		delete(s.channels, ch.ID)
		return true
	})
}

// mayBeUnarchived reports whether neither the archives' reports nor the log vouch for a slot of a channel that has left the share.
func (ch *channel) mayBeUnarchived(n timeline.Slot) bool {
	reports := ch.retention.Archives
	passedOver := n < ch.retention.ArchivedBelow()
	return !reports.Proof().Twice.Has(n) && (passedOver || !ch.voters.LogVouchesFor(n))
}
