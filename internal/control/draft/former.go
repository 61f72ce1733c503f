package draft

import (
	"cmp"
	"slices"

	"lockstep/internal/control/state"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// noteFormer records the nodes from which an edit takes its channel. old is nil for a plan's first entry.
func (d *Draft) noteFormer(e *edit, old, next *config.Topology) {
	if e.next.Stage != state.Active || e.restores() || !cmp.Or(d.change.Topology, d.topology).Gate().Writes(outcome.Recorded) {
		return
	}
	h := config.Handover{Next: next.Nodes(), Is: e.is, Now: d.now, Revision: e.before().Revision}
	if old != nil {
		h.Old, h.Was = old.Nodes(), e.was
	}
	e.next.Assigned.Former = h.Former()
	e.is.Assigned.Former = e.next.Assigned.Former
}

// Release records a node's word on a former holder. One that is out of date changes nothing. It is no event of the history.
func (d *Draft) Release(r config.Release) {
	record := d.record(r.Channel)
	if !record.Exists() || record.Assigned.Released(r).Equal(record.Assigned) {
		return
	}
	d.assign(r.Channel, d.edit(r.Channel).next.Assigned.Released(r))
	d.measures = true
}

// ReleaseNode records an operator's word that a node holds nothing more of the channels that it has lost. It returns their names.
// A store's moves that are still to come stay as they are.
func (d *Draft) ReleaseNode(node string) (channels []string, err error) {
	nodes, err := d.nodes()
	if err != nil {
		return nil, err
	}
	if nodes.Nodes().NodeNamed(node).Name == "" {
		return nil, refuse(NotFound, "there is no node %.80q", node)
	}
	for _, record := range d.tagged(state.FormerTag) {
		_, ch, err := d.parsed(record.Name)
		if err != nil {
			return nil, err
		}
		f, isFormer := ch.FormerHolder(node)
		isStillToLose := func(t config.Tenure) bool { return t.Store == node && t.To > ch.Present(d.now) && t.From < f.To }
		if isFormer && !slices.ContainsFunc(nodes.Nodes().Tenures(f.Site, ch), isStillToLose) {
			d.Release(f.Release(ch.Name))
			channels = append(channels, ch.Name)
		}
	}
	channels = append(channels, d.releaseCancelled(node)...)
	if len(channels) > 0 {
		d.note("release", document.Node, node, "")
	}
	return channels, nil
}
