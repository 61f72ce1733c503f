package draft

import (
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
)

// keepPushedFeeds assigns a channel the encoders that its senders push to, where the change would give it others.
func (e *edit) keepPushedFeeds(old, next *config.Topology) (err error) {
	if e.was == nil || e.is == nil || e.next.Stage != state.Active || old == next && e.onlyAssigns() {
		return nil
	}
	kept := old.Nodes().KeepingPushedFeeds(e.was, next.Nodes(), e.is)
	if kept.Encoders != e.is.Assigned.Encoders {
		e.next.Assigned.Encoders = kept.Encoders
		e.is, err = e.next.Read(next)
	}
	return err
}
