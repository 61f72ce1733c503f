package draft

import (
	"slices"
	"time"

	"lockstep/internal/control/state"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// Stores never wait for the log, so those that have not heard that a booking was changed or cancelled put it on air as it was. What
// they have published is final. So a record keeps its earlier bookings, and the plan goes back to the one that has aired.

// airedAction is that of the event which says so.
const airedAction = "aired-as-booked"

// keepEarlier adds the booking that an edit replaces, if it does.
func (d *Draft) keepEarlier(e *edit) {
	e.next.Earlier = e.before().Earlier
	switch {
	case e.next.Stage == state.Archived || e.is == nil && e.was != nil && d.hasStarted(e.was):
		e.next.Earlier = nil
	case e.was != nil && (e.is == nil || e.is.Fingerprint() != e.was.Fingerprint() || len(e.is.Tracks) < len(e.was.Tracks)):
		replaced := *e.record
		replaced.Keys, replaced.Earlier, replaced.Removals = withoutPicture(replaced.Keys), nil, nil
		e.next.Earlier = append(slices.Clone(e.next.Earlier), &replaced)
	}
}

// MayHaveAired returns the stores that could have put one of a record's earlier bookings on air by now.
func (d *Draft) MayHaveAired(record *state.Channel) (stores []string) {
	for _, ch := range d.earlierBookings(record) {
		for site := range outcome.Site(outcome.Sites) {
			nodes, _ := d.nodes() // earlierBookings has checked it
			for _, t := range nodes.Nodes().Lineage(site, ch) {
				if ch.Start(ch.First).Before(d.now.Add(nodes.Nodes().MaxSourceSkew)) {
					stores = append(stores, t.Store)
				}
			}
		}
	}
	if stores != nil { // the present booking may have aired instead
		stores = append(stores, d.StoresOf(record.Name)...)
	}
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(stores))), func(store string) bool { return store == "" })
}

// earlierBookings leaves out those whose group has gone.
func (d *Draft) earlierBookings(record *state.Channel) map[*state.Channel]*config.Channel {
	all := map[*state.Channel]*config.Channel{}
	nodes, err := d.nodes()
	for i := 0; err == nil && i < len(record.Earlier); i++ {
		if ch, err := record.Earlier[i].Read(nodes); err == nil {
			all[record.Earlier[i]] = ch
		}
	}
	return all
}

// IsPresent reports whether a fingerprint is that of a channel's present booking.
func (d *Draft) IsPresent(name string, fingerprint uint64) bool {
	_, present, err := d.parsed(name)
	return err == nil && present.Fingerprint() == fingerprint
}

// BackToAired returns the change that gives a channel the earlier booking which a store has aired, or nil. The present booking
// stands unless it needs that store, since its own may be airing it. A channel that was cancelled ends at once.
func (d *Draft) BackToAired(name, store string, fingerprint uint64) *state.Change {
	record := d.record(name)
	if record == nil || d.IsPresent(name, fingerprint) || record.Exists() && !slices.Contains(d.StoresOf(name), store) {
		return nil
	}
	bookings := d.earlierBookings(record)
	for _, aired := range slices.Backward(record.Earlier) {
		if ch := bookings[aired]; ch != nil && ch.Fingerprint() == fingerprint {
			d.goBack(record, &edit{record: aired, next: *aired, was: ch, is: ch})
			return &d.change
		}
	}
	return nil
}

// goBack takes an edit of the booking that aired. It keeps the record's end, holds, blackouts, retention and picture, where they fit.
func (d *Draft) goBack(record *state.Channel, e *edit) {
	nodes, _ := d.nodes() // earlierBookings has checked it
	try := func(key string, value any) {
		next, keys := e.next, e.next.Keys.Keys()
		keys[key] = value
		next.Keys = document.Of(document.WithoutNulls(keys))
		if ch, err := next.Read(nodes); err == nil {
			e.next, e.is = next, ch
		}
	}
	later := record.Keys.Keys()
	isAhead := func(end time.Time) bool { return end.IsZero() || end.After(d.now.Add(config.MinNotice)) }
	if !record.Exists() {
		joined := e.was.Joined()
		later["end"] = timeText(joined.Start(max(joined.SlotFrom(d.now.Add(config.MinNotice)), joined.First+1)))
	}
	if isAhead(e.record.End) && isAhead(record.End) && !d.startsAfter(record.Name, e.was) {
		try("end", later["end"])
	}
	for _, key := range []string{"holds", "blackouts", "archive_retention", pictureKey} {
		if later[key] != nil {
			try(key, later[key])
		}
	}
	d.complete(e, nodes, nodes)
	d.change.Channels = append(d.change.Channels, &e.next)
	d.note(airedAction, document.Channel, e.next.Name, "")
	d.noteChange(document.Channel, e.next.Name, record.Keys, e.next.Keys)
	d.followPlan([]*edit{e}, nodes.Nodes())
	e.next.Restored = d.now.Add(config.MinNotice).UTC()
}

// startsAfter reports whether a channel's present booking starts only when an earlier one is over. Its end then says nothing of that one.
func (d *Draft) startsAfter(name string, earlier *config.Channel) bool {
	_, present, err := d.parsed(name)
	return err == nil && earlier.SlotAt(present.Start(present.First)) >= earlier.End
}
