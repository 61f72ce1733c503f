package draft

import (
	"slices"

	"lockstep/internal/control/load"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// fillIn gives a new channel a `start` and a `group`, where its keys have none. The change does not depend on the loads,
// or every creation would conflict with every other.
func (d *Draft) fillIn(nodes *config.Topology, keys document.Keys) {
	soon, unplaced := keys["start"] == nil, keys["group"] == nil
	groups := slices.DeleteFunc(slices.Clone(nodes.Nodes().Groups()), (*config.Group).OnlyForControl)
	if soon {
		keys["start"] = timeText(d.now.Add(StartNotice))
	}
	if unplaced {
		keys["group"] = config.GroupLabel(groups[0].Name)
	}
	ch, err := document.ReadChannel(nodes, keys, d.laddersOf(keys, nil))
	if err != nil {
		return // Finish reports it
	}
	if soon {
		keys["start"] = timeText(ch.EarliestStart())
	}
	if !unplaced {
		return
	}
	if keys["pinned"] == nil {
		keys["pinned"] = false
	}
	if former := d.formerGroup(nodes.Nodes(), ch); former != nil {
		groups = []*config.Group{former}
	}
	d.Loads.Look(d.now, func(r *load.Room) {
		suits := func(placed *config.Channel) bool { return receivesItsFeed(nodes.Nodes(), placed) }
		keys["group"] = config.GroupLabel(r.Place(ch, groups, suits))
	})
}

// formerGroup returns the group in which the same booking was cancelled, or nil. Its stores may still have it, so no others may take it.
func (d *Draft) formerGroup(nodes *config.Cluster, ch *config.Channel) *config.Group {
	record := d.record(ch.Name)
	for i := 0; record != nil && i < len(record.Removals); i++ {
		r := record.Removals[i]
		isSame := r.Fingerprint == ch.Fingerprint()
		if ch.LeavesEpoch {
			_, isSame = ch.FindEpoch(r.Fingerprint)
		}
		if store := nodes.Store(r.Stores[0]); store != nil && isSame {
			return nodes.Group(store.Group)
		}
	}
	return nil
}

// Reserve refuses a finished draft if it would put a channel on a node that has no room for it. Otherwise that room counts as
// taken until release is called, which the caller does once the change is committed or given up.
func (d *Draft) Reserve() (release func(), err error) {
	var claims []load.Claim
	for _, record := range d.change.Channels {
		e := d.edits[state.ChannelKey(record.Name)]
		if e != nil && e.is != nil && record.Stage == state.Active && !e.restores() && e.before().Keys != record.Keys {
			onAir := e.was != nil && d.hasStarted(e.was)
			claims = append(claims, load.Claim{
				Channel: record.Name, Bookings: load.Bookings(d.finished.Nodes(), e.is, d.now), OnAir: onAir, IsFarAhead: e.is.EarliestStart().Sub(d.now) > load.FarAhead,
			})
		}
	}
	release, err = d.Loads.Reserve(d.now, claims)
	if err != nil {
		return nil, mistake("", err)
	}
	return release, nil
}

// receivesItsFeed is false if a channel's feed is sent to the host of one encoder, and another would cut it.
func receivesItsFeed(c *config.Cluster, ch *config.Channel) bool {
	for _, port := range c.FeedPorts(ch) {
		for _, source := range ch.Feed.On(port) {
			sentTo := source.Address.Host
			isThere := func(e config.Encoder) bool { return config.Node{Address: e.Address}.Host() == sentTo }
			if sentTo != "" && sentTo != port.Host && slices.ContainsFunc(c.Sites[port.Site].Encoders, isThere) {
				return false
			}
		}
	}
	return true
}
