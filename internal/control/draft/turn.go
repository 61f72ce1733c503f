package draft

import (
	"slices"

	"lockstep/internal/control/load"
	"lockstep/internal/control/state"
)

// A member counts its own bookings that are on their way to the log, but cannot see another member's. So where room is scarce, only
// the member whose turn it is may book. Every booking depends on the turn, so taking it makes stale all those that are under way.

// turnName is that of a deleted channel's record whose Request says whose turn it is. No channel can have such a name, and
// members of every release judge a condition on such a record alike.
const turnName = "(turn to book)"

// TurnNeeded is the error for a booking that must be validated again once Change is committed.
type TurnNeeded struct{ Change *state.Change }

func (TurnNeeded) Error() string { return "it is not this member's turn to book" }

// Book is Reserve for a change that is to be committed. member stands for the caller's process.
// At the first try the change itself takes any turn that it needs, and then commits only if no channel has changed meanwhile.
func (d *Draft) Book(member string, firstTry bool) (release func(), err error) {
	added := d.addedBookings()
	if len(added) == 0 {
		return d.Reserve()
	}
	var holder, needed string // empty for all members at once
	if turn := d.record(turnName); turn != nil {
		holder = turn.Request
	}
	channels := d.state.TagRevision(state.ActiveTag)
	release, err = d.Reserve()
	if err != nil || holder == member {
		return release, err
	}
	if d.Loads.Scarce(d.now, added) {
		needed = member
	}
	if holder == needed {
		return release, nil
	}
	turn := &state.Channel{Name: turnName, Stage: state.Deleted, Request: needed}
	if firstTry {
		d.read(state.TagKey(state.ActiveTag), channels)
		d.change.Channels = append(d.change.Channels, turn)
		return release, nil
	}
	release()
	return nil, TurnNeeded{&state.Change{Who: d.change.Who, Channels: []*state.Channel{turn}}}
}

// addedBookings returns those of a finished draft that need room which they did not have. A channel on air keeps its nodes in any case.
func (d *Draft) addedBookings() (added []load.Booking) {
	for _, record := range d.change.Channels {
		e := d.edits[state.ChannelKey(record.Name)]
		if e == nil || e.is == nil || record.Stage != state.Active || e.before().Keys == record.Keys {
			continue
		}
		var had []load.Booking
		if e.was != nil {
			old, _ := d.nodes() // Finish has checked it
			had = load.Bookings(old.Nodes(), e.was, d.now)
		}
		added = append(added, slices.DeleteFunc(load.Bookings(d.finished.Nodes(), e.is, d.now), func(b load.Booking) bool {
			return slices.ContainsFunc(had, func(old load.Booking) bool { return old == b || old.Node == b.Node && d.hasStarted(e.was) })
		})...)
	}
	return added
}
