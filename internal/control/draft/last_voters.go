package draft

import (
	"slices"

	"lockstep/internal/plan/config"
)

// NoteLastVoters corrects the removals that a finished draft leaves of bookings, where other stores say that they have taken
// over from the first voters. Those first ones can then decide nothing, and it is the others that the booking may come back to.
func (d *Draft) NoteLastVoters(ask func([]EarlierBooking) Endings) {
	nodes, err := d.nodes()
	var edits []*edit
	var handed []EarlierBooking
	for _, e := range d.edits {
		if err == nil && e.was != nil && slices.ContainsFunc(e.next.Removals, e.isOfEarlier) && nodes.Nodes().FirstVoters(e.was) != nodes.Nodes().VotersAtStart(e.was) {
			edits, handed = append(edits, e), append(handed, d.changedBooking(e, nodes.Nodes()))
		}
	}
	answers := ask(handed)
	for i, e := range edits {
		if _, err := handed[i].Check(answers); err == nil {
			e.next.Removals = slices.Clone(e.next.Removals)
			e.next.Removals[slices.IndexFunc(e.next.Removals, e.isOfEarlier)].Stores = handed[i].voters
		}
	}
}

// isOfEarlier reports whether a removal is that of the booking which the edit replaces.
func (e *edit) isOfEarlier(r config.Removal) bool {
	return r.Fingerprint == e.was.Fingerprint() && r.End == 0
}
