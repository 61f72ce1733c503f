package mend

import (
	"cmp"
	"slices"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/load"
	"lockstep/internal/outcome"
)

// DecideEnded returns a new store for each channel that has ended on one which is dead or drained. It is to keep what the
// archives still lack, so the caller leaves out the channels of which they lack nothing. No vote is needed.
func (m *Mender) DecideEnded(room *load.Room) (due []draft.Reassignment) {
	c := room.Nodes
	if !m.hasEverySite(c) {
		return nil
	}
	for site := range outcome.Site(outcome.Sites) {
		for _, store := range c.Sites[site].Stores {
			r := relief{Mender: m, room: room, site: site, failed: store.Name}
			switch n := m.nodes[store.Name]; {
			case n == nil:
			case store.Drain:
				due = append(due, r.relieveEnded(store.Name+" is drained")...)
			case m.isDead(n) && !c.ManualPlacement:
				due = append(due, r.relieveEnded(m.Failure(store.Name))...)
			}
		}
	}
	slices.SortStableFunc(due, func(a, b draft.Reassignment) int { return cmp.Compare(a.Channel, b.Channel) })
	return due
}

func (r *relief) relieveEnded(reason string) (due []draft.Reassignment) {
	takers := r.takers(r.otherNodes(true))
	for name, ch := range r.room.Active {
		if ch.Present(r.room.Now()) < ch.End || r.room.Nodes.Keeper(r.site, ch) != r.failed {
			continue
		}
		store, err := r.pickStore(takers, ch)
		if err == nil {
			due = append(due, draft.Reassignment{Channel: name, Site: r.site, Store: store, Reason: reason, Ended: true})
		}
	}
	return due
}
