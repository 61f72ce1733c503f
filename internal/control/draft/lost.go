package draft

import (
	"fmt"
	"maps"
	"slices"

	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// A recovery of the log can lose a channel that has begun. It goes off air when its nodes hand in their fork, and the stores keep
// what the archives lack of it. A fork is not merged, so the log only remembers the channel's record. Whoever creates the channel
// again gets that one back, with its timeline and its voters, and the change is judged against it.

// canRestore reports whether a fork's record is one to remember: the channel has begun, the plan has its groups, and the plan
// knows nothing later of it.
func (d *Draft) canRestore(nodes *config.Topology, theirs *state.Channel) bool {
	ours := d.record(theirs.Name)
	if ours.Exists() || theirs.Stage != state.Active || theirs.Start.After(d.now.Add(config.MinNotice)) {
		return false
	}
	if ours != nil {
		hasEnded := slices.ContainsFunc(ours.Removals, func(r config.Removal) bool { return r.End != 0 })
		if hasEnded || ours.Lost != nil && ours.Lost.Revision >= theirs.Revision {
			return false
		}
	}
	_, err := theirs.Read(nodes)
	return err == nil
}

// withLostKeys returns the keys that a request to create a lost channel stands for. The request that first created it
// brings it back with all its later changes.
func withLostKeys(lost *state.Channel, keys document.Keys, request string) document.Keys {
	all := lost.Keys.Keys()
	if request != lost.Request {
		maps.Copy(all, keys)
	}
	return all
}

// restores reports whether the edit brings back a lost channel.
func (e *edit) restores() bool { return e.before().Lost != nil && e.is != nil }

// checkRestored judges the edit as a change to the lost channel.
func (d *Draft) checkRestored(e *edit, nodes *config.Topology) error {
	lost, err := e.record.Lost.Read(nodes)
	if err == nil && lost.Name != e.is.Name {
		err = fmt.Errorf("its name is %s", lost.Name)
	}
	if err == nil {
		d.needAdmin(nodes.Nodes().AdminOnlyFor(lost, e.is, d.now))
		err = nodes.CheckChannelChange(lost, e.is, d.now, config.MinNotice, nil)
	}
	if err != nil {
		return fmt.Errorf("a recovery of the control log lost channel %s, and its stores still have it, so it can only come back as `lockstep history` shows it: %w", e.is.Name, err)
	}
	return nil
}

// completeRestored gives the record what the stores know the channel by.
func (d *Draft) completeRestored(e *edit) {
	r, lost := &e.next, e.record.Lost
	r.FirstVoters, r.Created, r.Imported, r.Cues = lost.FirstVoters, lost.Created, lost.Imported, lost.Cues
	r.Restored = d.now.Add(config.MinNotice).UTC()
}
