package draft

import (
	"slices"

	"lockstep/internal/control/state"
	"lockstep/internal/protocol/voterset"
)

// A record goes to every node of its channel with each change, so it should not keep every booking that it ever had. But only
// a store's own word shows that it can no longer air one.

// keptBookings are the latest, which stay whatever the stores say. A store may yet come back with an older share.
const keptBookings = 32

// MayKeepOldBookings returns the stores on whose word DropGivenUp depends.
func (d *Draft) MayKeepOldBookings(record *state.Channel) (stores []string) {
	if record.Stage != state.Active || len(record.Earlier) <= keptBookings {
		return nil
	}
	for _, ch := range d.earlierBookings(record) {
		nodes, _ := d.nodes() // earlierBookings has checked it
		stores = append(stores, storesOf(nodes.Nodes(), ch)...)
	}
	return slices.Compact(slices.Sorted(slices.Values(stores)))
}

// DropGivenUp returns the change that takes out of a record the old bookings which all their stores have given up, or nil.
func (d *Draft) DropGivenUp(name string, says func(store string) voterset.Ending) *state.Change {
	record, present, err := d.parsed(name)
	if err != nil || len(record.Earlier) <= keptBookings {
		return nil
	}
	nodes, _ := d.nodes() // parsed has checked it
	bookings, tracks := d.earlierBookings(record), len(present.Tracks)
	next := *record
	next.Earlier = slices.Clone(record.Earlier)
	for i, old := range slices.Backward(record.Earlier[:len(record.Earlier)-keptBookings]) {
		ch, replacedBy := bookings[old], d.topology.EditionAt(record.Earlier[i+1].Revision)
		mayKeep := func(store string) bool {
			return says(store).Edition < replacedBy || says(store).Aired == ch.Fingerprint()
		}
		switch {
		case ch != nil && ch.Fingerprint() == present.Fingerprint() && len(ch.Tracks) > tracks:
			tracks = len(ch.Tracks) // nodes keep a dropped track's position, so rebookOtherTracks must know of it
		case ch == nil || !slices.ContainsFunc(storesOf(nodes.Nodes(), ch), mayKeep):
			next.Earlier = slices.Delete(next.Earlier, i, i+1)
		}
	}
	if len(next.Earlier) == len(record.Earlier) {
		return nil
	}
	d.change.Channels = append(d.change.Channels, &next)
	return &d.change
}
