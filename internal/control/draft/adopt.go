package draft

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"lockstep/internal/control/follower"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// Adopt returns the change that brings a recovered state up to what nodes still have of the log, or nil if it has all that.
// items are from the shares of any nodes, and since is the last revision that the state had before the recovery. What they say
// was validated when it was committed, so it is not judged again. Takedowns and revocations are joined, whatever their revisions.
//
// With fork set, the items are of another history. Only their takedowns, revocations and holds are then taken, and
// the history gets their other changes to channels.
func Adopt(s *state.State, items []follower.Item, since uint64, fork bool, who string, now time.Time) (*state.Change, error) {
	return New(s, who, now).adopt(items, since, fork)
}

func (d *Draft) adopt(items []follower.Item, since uint64, fork bool) (*state.Change, error) {
	var newest state.Items
	var holders []*state.Channel
	takedowns, revoked := config.Takedowns(nil), []string(nil)
	items = slices.Clone(items)
	slices.SortStableFunc(items, func(a, b follower.Item) int { return cmp.Compare(a.Revision, b.Revision) })
	for _, item := range items {
		item = state.AsChannel(item)
		var one state.Items
		err := one.Put(item)
		if err != nil {
			return nil, err
		}
		takedowns, revoked = takedowns.With(one.Takedowns()...), append(revoked, one.Revoked...)
		holders = slices.AppendSeq(holders, maps.Values(one.Channels))
		// An item with no value has left one node's share, which says nothing of the plan.
		if !fork && item.Revision > since && len(item.Value) > 0 {
			_ = newest.Put(item) // it has just been decoded
		}
	}
	for _, t := range takedowns {
		if !d.state.Takedowns(t.Channel).Value.Has(t) {
			d.addTakedown(t)
		}
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(revoked))) {
		if !slices.Contains(d.state.Revoked().Value, name) {
			d.addRevoked(name)
		}
	}
	if !fork {
		kept, err := state.ReadKept(items, since)
		if err != nil {
			return nil, err
		}
		return d.adoptNewest(newest, kept)
	}
	for _, theirs := range holders {
		holds, _ := theirs.Keys.Keys()["holds"].([]any)
		for _, hold := range holds {
			if ours := d.record(theirs.Name); ours.Exists() && ours.Name == theirs.Name {
				_ = d.AddHold(theirs.Name, document.Of(hold).Keys()) // the channel exists
			}
		}
	}
	err := d.noteLost(holders)
	if err != nil {
		return nil, err
	}
	return d.Finish()
}

func (d *Draft) adoptNewest(newest state.Items, kept state.Kept) (*state.Change, error) {
	topology := d.topology
	if newest.Topology != nil && (topology == nil || topology.Document != newest.Topology.Document) {
		topology, d.change.Topology = newest.Topology, newest.Topology
		d.note("adopt", document.Settings, "", "")
	}
	if topology == nil {
		return nil, ErrNotSeeded
	}
	nodes, err := topology.Parsed()
	if err != nil {
		return nil, err
	}
	var edits []*edit
	records := slices.SortedFunc(maps.Values(newest.Channels), func(a, b *state.Channel) int { return cmp.Compare(a.Revision, b.Revision) })
	for _, record := range records {
		ours := d.record(record.Name)
		if record.Name == turnName || ours != nil && saysTheSame(ours, record) {
			continue
		}
		if !record.Exists() {
			d.change.Channels = append(d.change.Channels, record)
			d.note("delete", document.Channel, record.Name, "")
			continue
		}
		ch, err := record.Read(nodes)
		if err != nil {
			return nil, fmt.Errorf("channel %s: %w", record.Name, err)
		}
		// An encoder's share has no ladders, but an active channel's are the plan's.
		for name, tracks := range record.Ladders.Keys() {
			if record.Stage == state.Active && (kept.Ladders[name] == "" || record.Revision > kept.LadderNames.Revision) {
				kept.Ladders[name] = document.Of(tracks)
			}
		}
		edits, d.change.Channels = append(edits, &edit{is: ch}), append(d.change.Channels, record)
		d.note("adopt", document.Channel, record.Name, record.Keys)
		if ours != nil && ours.Stage == state.Active && record.Stage == state.Archived {
			d.note("archive", document.Channel, record.Name, "")
		}
	}
	d.adoptLadders(kept)
	d.change.Receipts = kept.Receipts
	if len(d.change.Events) == 0 {
		return nil, nil
	}
	d.followPlan(edits, nodes.Nodes())
	return &d.change, nil
}

// adoptLadders deletes none that a channel still names, as one may whose own later change is lost.
func (d *Draft) adoptLadders(kept state.Kept) {
	for _, name := range keysOfAny(kept.Ladders) {
		if tracks := kept.Ladders[name]; tracks != d.Ladder(name) {
			d.SetLadder(name, tracks)
			d.note("adopt", document.Ladder, name, tracks)
		}
	}
	if kept.LadderNames.Revision == 0 {
		return
	}
	active := d.activeOnceAdopted()
	for _, name := range slices.Sorted(maps.Keys(d.state.Ladders())) {
		names := func(record *state.Channel) bool { return slices.Contains(record.Tags, state.LadderTag(name)) }
		if !slices.Contains(kept.LadderNames.Value, name) && !slices.ContainsFunc(active, names) {
			d.SetLadder(name, "")
			d.note("delete", document.Ladder, name, "")
		}
	}
}

// saysTheSame compares two records of a channel, whichever entries wrote them.
func saysTheSame(one, other *state.Channel) bool {
	renumbered := *other
	renumbered.Revision, renumbered.KeysRevision, renumbered.BlackoutsEdition = one.Revision, one.KeysRevision, one.BlackoutsEdition
	return document.Of(one) == document.Of(&renumbered)
}
