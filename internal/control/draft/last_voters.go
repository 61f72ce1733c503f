package draft

import (
	"slices"

	"lockstep/internal/outcome"
)

// NoteLastVoters corrects the removals that a finished draft leaves of bookings, where other stores say that they have taken
// over from the first voters. Those first ones can then decide nothing, and it is the others that the booking may come back to.
func (d *Draft) NoteLastVoters(ask func(store string) map[string]StoreSays) {
	nodes, err := d.nodes()
	for _, e := range d.edits {
		if err != nil || e.was == nil {
			continue
		}
		for i, removal := range e.next.Removals {
			if removal.Fingerprint != e.was.Fingerprint() || removal.End != 0 {
				continue
			}
			handedOver := true
			for site := range outcome.Site(outcome.Sites) {
				if last := nodes.Nodes().Tenures(site, e.was).At(e.was.First).Store; last != removal.Stores[site] {
					removal.Stores[site], handedOver = last, handedOver && last != "" && ask(last)[e.was.Name].Voting
				}
			}
			if handedOver {
				e.next.Removals = slices.Clone(e.next.Removals)
				e.next.Removals[i] = removal
			}
		}
	}
}
