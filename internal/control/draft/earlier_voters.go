package draft

import (
	"slices"

	"lockstep/internal/control/state"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Two voters that are cut off air a booking as they last knew it. If other stores air the one that has replaced it, the same URLs
// get two outcomes, whatever the fingerprints are. Nothing tells such voters from dead ones. So a booking goes to other stores only
// while two of its earlier voters answer, or once an operator has said that they are dead.

// seat is a site's part in an earlier booking. Its two stores differ if it was to be handed over, and "" has been released or has left the plan.
type seat struct{ first, last string }

// inquireOfEarlierVoters makes a booking that gets other stores depend on the answers of those that it had.
func (d *Draft) inquireOfEarlierVoters(e *edit, old, next *config.Cluster) {
	first, last, wasBooked := earlierVoters(e, old)
	if !wasBooked || !d.choosesVoters(e) || first == last && last == votersAtStart(next, e.is) {
		return
	}
	inPlan := func(store string) string {
		if next.Store(store) == nil {
			return ""
		}
		return store
	}
	i := Inquiry{Channel: e.is, about: abandons}
	for site := range outcome.Sites {
		s := seat{inPlan(first[site]), inPlan(last[site])}
		i.seats, i.Others = append(i.seats, s), append(i.Others, s.first, s.last)
	}
	if i.Others = slices.DeleteFunc(i.Others, func(store string) bool { return store == "" }); len(i.Others) > 0 {
		i.Store = i.Others[0]
		d.inquiries = append(d.inquiries, i)
	}
}

// earlierVoters returns those of the booking that an edit replaces, or else of the last that was cancelled under its name.
func earlierVoters(e *edit, old *config.Cluster) (first, last config.VoterSet, wasBooked bool) {
	if e.was != nil {
		return old.FirstVoters(e.was), votersAtStart(old, e.was), true
	}
	removals := e.before().Removals
	if len(removals) == 0 {
		return first, last, false
	}
	r := removals[len(removals)-1]
	return r.Stores, r.Stores, r.End == 0
}

func votersAtStart(c *config.Cluster, ch *config.Channel) (voters config.VoterSet) {
	for site := range outcome.Site(outcome.Sites) {
		voters[site] = c.Tenures(site, ch).At(ch.First).Store
	}
	return voters
}

// checkEarlierVoters refuses a booking if two sites could air the earlier one beside it.
func (i Inquiry) checkEarlierVoters(answers Answers) error {
	isSilent := func(store string) bool { return store != "" && answers[store] == nil }
	var silent []string
	for _, s := range i.seats {
		tookOver := answers[s.last][i.Channel.Name].Voting
		switch {
		case isSilent(s.last):
			silent = append(silent, s.last)
		case isSilent(s.first) && !tookOver:
			silent = append(silent, s.first)
		}
	}
	if len(silent) < outcome.Sites-1 {
		return nil
	}
	return refuse(Conflict, "channel %s was booked on the stores %v, which do not answer and may air it as it was; start one of them, "+
		"book it under another name, or delete it and say that they are dead with `lockstep control release`", i.Channel.Name, silent)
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
