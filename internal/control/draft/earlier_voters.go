package draft

import (
	"slices"

	"lockstep/internal/control/state"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/voterset"
)

// Two voters that are cut off air a booking as they last knew it. If other stores air the one that has replaced it, the same URLs
// get two outcomes, whatever the fingerprints are. So no booking can be decided until two of the earlier one's voters have given that up:
//
//   - A booking that is changed begins with the voters that it had, and those hand it to any others as they would a channel on air.
//   - One that was deleted goes to other stores only once two sites say that they have taken the deletion, or an operator says that they are dead.

// EarlierBooking is one whose stores must speak before a change is made.
type EarlierBooking struct {
	Channel string

	stores    [outcome.Sites][]string // those that must speak for each site
	edition   uint64                  // of the plan that they must have
	voters    config.VoterSet         // the voter set that they must be on for good, if that is in doubt
	cancelled []uint64                // the fingerprints of a deleted one and of those before it, of which they must have no outcome
}

// Endings is each store's word on some channels. A store that did not answer has nil.
type Endings map[string]map[string]voterset.Ending

// EarlierBookings returns those on which a finished draft depends.
func (d *Draft) EarlierBookings() []EarlierBooking { return d.earlier }

// Stores returns those to ask.
func (b EarlierBooking) Stores() []string { return slices.Concat(b.stores[:]...) }

// Check returns nil once the stores of two sites have given their word. mayPass says that those which answer would be enough.
func (b EarlierBooking) Check(answers Endings) (mayPass bool, err error) {
	var silent, behind []string
	for _, stores := range b.stores {
		if i := slices.IndexFunc(stores, func(store string) bool { return answers[store] == nil }); i >= 0 {
			silent = append(silent, stores[i])
		} else if i := slices.IndexFunc(stores, func(store string) bool { return !b.isMetBy(answers[store][b.Channel]) }); i >= 0 {
			behind = append(behind, stores[i])
		}
	}
	switch {
	case len(silent) >= outcome.Sites-1:
		return false, refuse(Conflict, "channel %s was booked on the stores %v, which do not answer and may air it as it was; start one of them, "+
			"book it under another name, or delete it and say that they are dead with `lockstep control release`", b.Channel, silent)
	case len(silent)+len(behind) < outcome.Sites-1:
		return true, nil
	case b.cancelled != nil:
		return true, refuse(Conflict, "channel %s was booked on the stores %v, which have not given it up; try again, or book it under another name", b.Channel, append(behind, silent...))
	}
	return true, refuse(Conflict, "channel %s is being handed to the stores %v, and two of them must have it first; try again, or delete it and book it again", b.Channel, b.voters)
}

func (b EarlierBooking) isMetBy(says voterset.Ending) bool {
	for site, name := range b.voters {
		if name != "" && says.Voters[site] != config.NameID(name) {
			return false
		}
	}
	return says.Edition >= b.edition && !slices.Contains(b.cancelled, says.Aired)
}

// changesBooking reports whether the edit gives a booking another fingerprint.
func (e *edit) changesBooking() bool {
	isActive := e.before().Stage == state.Active && e.next.Stage == state.Active
	return isActive && e.was.Fingerprint() != e.is.Fingerprint()
}

// inquireOfEarlierVoters makes a booking depend on the stores of the one that it replaces, unless no others can have had either.
func (d *Draft) inquireOfEarlierVoters(e *edit, old, next *config.Cluster) {
	var b EarlierBooking
	switch removals := e.before().Removals; {
	case e.changesBooking():
		b = d.changedBooking(e, old)
	case e.was == nil && e.is != nil && e.next.Stage == state.Active && !e.restores() && len(removals) > 0 && removals[len(removals)-1].End == 0:
		b = d.deletedBooking(e.record, old)
	default:
		return
	}
	if b.voters == (config.VoterSet{}) && areOnly(b.stores, next.VotersAtStart(e.is)) {
		return
	}
	for site, stores := range b.stores {
		b.stores[site] = slices.DeleteFunc(stores, func(store string) bool { return next.Store(store) == nil }) // it was released, or has left the plan
	}
	d.earlier = append(d.earlier, b)
}

// changedBooking asks only that its voters answer, unless the plan has had others for it.
func (d *Draft) changedBooking(e *edit, old *config.Cluster) EarlierBooking {
	b, voters, possible := EarlierBooking{Channel: e.was.Name}, d.presentVoters(old, e.was), possibleVoters(old, e.was)
	for site, name := range voters {
		b.stores[site], possible[site] = []string{name}, slices.DeleteFunc(possible[site], d.isUnstarted)
	}
	if !areOnly(possible, voters) {
		b.voters, b.edition = voters, d.topology.EditionAt(max(e.record.Revision, d.topology.Revision))
		return b
	}
	for site := range b.stores {
		b.stores[site] = slices.DeleteFunc(b.stores[site], d.isUnstarted)
	}
	return b
}

// presentVoters returns the stores that the plan gives a booking's first slot, as far as they can have taken it over. One that
// has never run has not, and will never hear of a booking that is changed now.
func (d *Draft) presentVoters(c *config.Cluster, ch *config.Channel) config.VoterSet {
	voters := c.VotersAtStart(ch)
	for site, line := range possibleVoters(c, ch) {
		before := line[:max(slices.Index(line, voters[site]), 0)]
		if started := slices.DeleteFunc(before, d.isUnstarted); d.isUnstarted(voters[site]) && len(started) > 0 {
			voters[site] = started[len(started)-1]
		}
	}
	return voters
}

// votersAfterChange returns the first voters of a booking that is changed. At a site where no store can have had the earlier one,
// they are those of a new booking.
func (d *Draft) votersAfterChange(e *edit, old *config.Cluster) config.VoterSet {
	voters, asNew := d.presentVoters(old, e.was), e.next.FirstVoters
	for site, store := range voters {
		if d.isUnstarted(store) {
			voters[site] = asNew[site]
		}
	}
	return voters
}

func (d *Draft) isUnstarted(store string) bool {
	_, is := d.topology.IsUnstarted(store)
	return is
}

// deletedBooking asks every store that may have been a voter. NoteLastVoters rules the earlier ones out.
func (d *Draft) deletedBooking(record *state.Channel, c *config.Cluster) EarlierBooking {
	r := record.Removals[len(record.Removals)-1]
	b := EarlierBooking{Channel: record.Name, edition: d.topology.EditionAt(record.KeysRevision), cancelled: []uint64{r.Fingerprint}}
	bookings := d.earlierBookings(record)
	for _, ch := range bookings {
		b.cancelled = append(b.cancelled, ch.Fingerprint())
	}
	var was *config.Channel
	if last := len(record.Earlier) - 1; last >= 0 {
		was = bookings[record.Earlier[last]]
	}
	if was != nil {
		b.stores = possibleVoters(c, was)
	}
	for site, name := range r.Stores {
		if was != nil && tookOver(r, c.FirstVoters(was)) {
			b.stores[site] = storesIn(c.Tenures(outcome.Site(site), was))
		}
		if name == "" && len(b.stores[site]) > 0 { // the first has been released
			released := b.stores[site][0]
			b.stores[site] = slices.DeleteFunc(b.stores[site], func(store string) bool { return store == released })
		}
		b.stores[site] = append(b.stores[site], name)
	}
	return b
}

// tookOver reports whether a removal names other stores than a booking's first voters.
func tookOver(r config.Removal, first config.VoterSet) bool {
	return slices.ContainsFunc(r.Stores[:], func(store string) bool { return store != "" && !slices.Contains(first[:], store) })
}

// possibleVoters returns, by site, a booking's first voter and then each store that the plan has since called on to replace that.
func possibleVoters(c *config.Cluster, ch *config.Channel) (stores [outcome.Sites][]string) {
	for site, first := range c.FirstVoters(ch) {
		line := storesIn(c.Lineage(outcome.Site(site), ch))
		stores[site] = append([]string{first}, line[slices.Index(line, first)+1:]...)
	}
	for _, a := range ch.Assigned.Stores {
		if a.Store != "" {
			stores[a.Site] = append(stores[a.Site], a.Store)
		}
	}
	return stores
}

func storesIn(tenures config.Tenures) (stores []string) {
	for _, t := range tenures {
		stores = append(stores, t.Store)
	}
	return stores
}

// areOnly reports whether no site has a store but its voter.
func areOnly(stores [outcome.Sites][]string, voters config.VoterSet) bool {
	for site, voter := range voters {
		if slices.ContainsFunc(stores[site], func(store string) bool { return store != voter }) {
			return false
		}
	}
	return true
}

// releaseCancelled takes a dead store out of the bookings that were lately cancelled, and returns their names.
func (d *Draft) releaseCancelled(store string) (channels []string) {
	hadStore := func(r config.Removal) bool { return r.End == 0 && slices.Contains(r.Stores[:], store) }
	for _, listed := range d.state.Rebooked() {
		if listed.Stage != state.Deleted || !slices.ContainsFunc(listed.Removals, hadStore) {
			continue
		}
		next := *d.record(listed.Name)
		next.Removals = slices.Clone(next.Removals)
		for i, r := range next.Removals {
			if hadStore(r) {
				next.Removals[i].Stores[slices.Index(r.Stores[:], store)] = ""
			}
		}
		if next.Stage == state.Deleted { // it may have been booked again just now
			d.change.Channels, channels = append(d.change.Channels, &next), append(channels, next.Name)
		}
	}
	return channels
}
