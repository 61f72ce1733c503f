package draft

import (
	"slices"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/protocol/voterset"
)

// NoteStarted records that some stores which were added have begun to run. See state.Topology.Unstarted.
func (d *Draft) NoteStarted(stores []string) {
	for _, store := range stores {
		if _, is := d.topology.IsUnstarted(store); is {
			d.started, d.nextTopology = append(d.started, store), d.topology.Document
			d.note("start", document.Node, store, "")
		}
	}
}

// unstartedStores returns those that the change adds, with the earlier ones that are still to start.
func (d *Draft) unstartedStores(old, next *config.Cluster) map[string]voterset.Memory {
	unstarted := map[string]voterset.Memory{}
	for _, store := range next.Stores() {
		switch memory, is := d.topology.IsUnstarted(store.Name); {
		case is && !slices.Contains(d.started, store.Name):
			unstarted[store.Name] = memory
		case old.Store(store.Name) == nil && d.topology.Gate().Writes(outcome.Recorded):
			unstarted[store.Name] = voterset.After(d.topology.EditionAt(d.topology.Revision)) // an earlier store of that name had left by then
		}
	}
	return unstarted
}
