package storenode

import (
	"context"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/statelog"
)

// readVotes opens the votes log if it is this cluster's, and outlasts reads that fail for a while.
func (v *voter) readVotes() (*statelog.Log, store.Saved, error) {
	if err := ClaimFolder(v.node.lineup.Load().self.Data, v.node.creds.ClusterID()); err != nil {
		return nil, store.Saved{}, err
	}
	for deadline := time.Now().Add(policy.RereadFor); ; time.Sleep(policy.RereadEvery) {
		log, saved, err := statelog.Open(v.folder)
		if err != nil || !log.Unread() || time.Now().After(deadline) {
			return log, saved, err
		}
		v.node.complaints.Add("the votes log cannot be read; trying again", "damage", log.Damage())
	}
}

// keepSalvaging gives each incarnation what can be read of the votes files that were set aside as damaged, and
// deletes them once the core has no more use for them.
func (v *voter) keepSalvaging(ctx context.Context) {
	var finished *incarnation // has had all that there is
	discardDue := true
	timeline.Every(ctx, policy.SalvageEvery, func() {
		l, damaged := v.current(), false
		l.read(func(core *store.Store, _ timeline.Instant) { damaged = core.Damaged() })
		// A sync shows that the files have been set aside, or that the end of the damage is recorded.
		if !damaged && !discardDue || damaged && l == finished || l.awaitSync() != nil {
			return
		}
		if !damaged {
			discardDue = statelog.Discard(v.folder) != nil
			return
		}
		batches, final := statelog.Salvage(v.folder)
		for _, records := range batches {
			l.tell(func(core *store.Store, now timeline.Instant) { core.Salvage(records, now) })
		}
		if discardDue = true; final {
			finished = l
		}
	})
}
