package draft

import (
	"time"

	"lockstep/internal/control/state"
)

// TimeOf returns a channel's own time, by which every change to it is dated; see config.Channel.TimeAt.
func (d *Draft) TimeOf(name string) time.Time {
	_, ch, err := d.parsed(name)
	if err != nil {
		return d.now // it is new
	}
	return ch.TimeAt(d.now)
}

// NoteAhead records how far a channel's source is from the hosts' clocks, and reports whether it did. Once the channel has
// ended by the old figure and by the new, the old one stands: delayed outputs let out their last segments by it.
func (d *Draft) NoteAhead(name string, ahead time.Duration) bool {
	record := d.state.Channel(name)
	if record == nil || record.Stage != state.Active || !record.End.IsZero() && !d.now.Add(min(ahead, record.Ahead)).Before(record.End) {
		return false
	}
	e := d.edit(name)
	e.next.Ahead, e.reports, d.measures = ahead, true, true
	return true
}
