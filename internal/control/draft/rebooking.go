package draft

import (
	"maps"
	"slices"

	"lockstep/internal/control/load"
	"lockstep/internal/control/state"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// Nodes name tracks by position, and start afresh only for a new fingerprint, which leaves out the tracks that `changes` adds. So
// if a booking puts another track in such a position, a node that missed the change would publish the one as the other.
// The plan then counts up a key that is part of the fingerprint. It is a key because a recording is put back from its keys alone.

const rebookedKey = "rebooked"

// keepRebooked gives keys that leave the count out the one that the channel has.
func keepRebooked(keys document.Keys, own document.Document) {
	if count := own.Keys()[rebookedKey]; keys[rebookedKey] == nil && count != nil {
		keys[rebookedKey] = count
	}
}

// rebookOtherTracks gives a booking a fingerprint under which no node knows other tracks.
func (d *Draft) rebookOtherTracks(e *edit, nodes *config.Topology) error {
	if e.is == nil || e.next.Stage != state.Active || e.reports || e.restores() {
		return nil
	}
	given := e.is.Rebooked
	if len(e.is.Tracks) > e.is.OpeningTracks() && (e.was == nil || !d.hasStarted(e.was)) {
		known := appendSome(slices.Collect(maps.Values(d.earlierBookings(e.before()))), e.was)
		for slices.ContainsFunc(known, func(ch *config.Channel) bool {
			return ch.Fingerprint() == e.is.Fingerprint() && !config.PositionsAgree(ch, e.is)
		}) {
			e.is.Rebooked++
		}
	}
	if e.is.Rebooked == given {
		return nil
	}
	return d.keepCount(e, nodes)
}

// rebookOffUnfitStores gives a cancelled booking that is made again a new fingerprint, if one of the stores that it had has been released,
// or is unwell and another could take its place. Under the old fingerprint it could come back only to those stores.
// It still needs the other two; see inquireOfEarlierVoters.
func (d *Draft) rebookOffUnfitStores(e *edit, nodes *config.Topology) error {
	c, removals := nodes.Nodes(), e.before().Removals
	isSame := func(r config.Removal) bool { return r.End == 0 && r.Fingerprint == e.is.Fingerprint() }
	i := slices.IndexFunc(removals, isSame)
	if i < 0 {
		return nil
	}
	leaves := false
	d.Loads.Look(d.now, func(r *load.Room) {
		for site, store := range removals[i].Stores {
			isWell := func(other string) bool { return r.Health(other).Well() }
			isReleased := store == ""
			leaves = leaves || isReleased || isAvoided(r, c, store) && slices.ContainsFunc(load.Takers(c, outcome.Site(site), d.now), isWell)
		}
	})
	if !leaves {
		return nil
	}
	for slices.ContainsFunc(removals, isSame) {
		e.is.Rebooked++
	}
	return d.keepCount(e, nodes)
}

// keepCount writes a count that has gone up into the channel's keys.
func (d *Draft) keepCount(e *edit, nodes *config.Topology) error {
	keys := e.next.Keys.Keys()
	keys[rebookedKey] = e.is.Rebooked
	e.next.Keys = document.Of(keys)
	var err error
	e.is, err = e.next.Read(nodes)
	if err != nil {
		return d.channelMistake(e, err)
	}
	return nil
}
