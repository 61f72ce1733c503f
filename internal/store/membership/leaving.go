package membership

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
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

func (ch *Channel) notePlan() {
	if ch.Cluster.Edition < ch.lastPlan.edition {
		return
	}
	ch.lastPlan = lastPlan{edition: ch.Cluster.Edition}
	for _, tenure := range ch.Tenures[ch.Site] {
		if tenure.Store == ch.Store {
			ch.lastPlan.until = tenure.To
		}
	}
}

// FollowUnchanged takes up a plan that has the channel and the nodes as they were. The disk may keep the earlier edition, since
// a current plan that lacks the channel is newer than both.
func (ch *Channel) FollowUnchanged() Actions {
	before := ch.lastPlan
	ch.notePlan()
	return Actions{Save: ch.recoveredSince(before) || before.until != ch.lastPlan.until}
}

// HasLeft reports whether the store's plan lacks the channel, and is newer than any that had it. One that has begun, and that a recovery
// of the log may have lost, has not left: it can be created again, and then needs its voters.
func (ch *Channel) HasLeft() bool {
	return ch.Cfg == nil && ch.Cluster.Edition > ch.lastPlan.edition && (!ch.recoveredSince(ch.lastPlan) || !ch.IsBound())
}

// recoveredSince reports whether the store's plan is of another generation of the log than an earlier one.
func (ch *Channel) recoveredSince(earlier lastPlan) bool {
	return ch.Cluster.Edition/config.EditionsPerGeneration != earlier.edition/config.EditionsPerGeneration
}

// LogVouchesFor reports whether the channel could leave the share only with slot n archived.
func (ch *Channel) LogVouchesFor(n timeline.Slot) bool {
	return !ch.recoveredSince(ch.lastPlan) && n < ch.lastPlan.until
}

// Forget keeps the store from taking its first membership again, once it has dropped or wiped the channel. The caller saves Self.
func (ch *Channel) Forget() {
	if len(ch.voterSets) > 0 {
		ch.self.Memory = ch.self.Memory.Forgetting(ch.voterSets.Last().Edition())
	}
}
