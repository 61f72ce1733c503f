package draft

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"lockstep/internal/control/follower"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// Shares are what some nodes have of the plan.
type Shares struct {
	Items     []follower.Item          // the whole shares of some stores and packagers
	Revisions map[string]uint64        // how far each of those nodes had followed
	Partial   map[string]follower.Copy // by node; see partialShare
	Takedowns config.Takedowns         // known from elsewhere, as from the marks in archives
}

// Recover is Adopt for shares, which also tell by what they lack.
func Recover(s *state.State, shares Shares, since uint64, who string, now time.Time) (*state.Change, error) {
	partial, err := readPartial(shares, since)
	if err != nil {
		return nil, err
	}
	shares.Items = slices.Clone(shares.Items)
	for _, p := range partial {
		shares.Items = append(shares.Items, p.news()...)
	}
	d := New(s, who, now)
	_, err = d.adopt(shares.Items, since, false)
	if err == nil {
		err = d.adoptDeletions(shares, since)
	}
	if err == nil && len(partial) > 0 {
		err = d.adoptAbsences(partial)
	}
	if err == nil && d.change.Topology != nil {
		err = d.retireUnreadable()
	}
	for _, t := range shares.Takedowns {
		if !s.Takedowns(t.Channel).Value.Has(t) && !slices.Contains(d.change.Takedowns, t) {
			d.addTakedown(t)
		}
	}
	if err != nil || len(d.change.Events)+len(d.change.Receipts) == 0 {
		return nil, err
	}
	return &d.change, nil
}

// adoptDeletions deals with the active channels of which a later share of their group has no record at all, as when the
// state is older than nodes remember. One that has yet to start was cancelled. One that has started may have moved to a
// group that has not been heard. If there is none, it is archived: it then stays off the air, and keeps any recording.
func (d *Draft) adoptDeletions(shares Shares, since uint64) error {
	if d.topology == nil {
		return nil
	}
	old, err := d.nodes()
	if err != nil {
		return err
	}
	heard, err := d.groupsHeard(shares, since)
	if err != nil {
		return err
	}
	kept := map[string]bool{}
	for _, item := range shares.Items {
		key := state.AsChannel(item).Key
		kept[key] = kept[key] || len(item.Value) > 0
	}
	allHeard := !slices.Contains(slices.Collect(maps.Values(heard)), false)
	active, _ := d.state.Tagged(state.ActiveTag)
	for _, record := range active {
		if kept[state.ChannelKey(record.Name)] {
			continue
		}
		ch, err := record.Read(old)
		if err != nil {
			return fmt.Errorf("channel %s: %w", record.Name, err)
		}
		recorded, ended := d.endedByNow(old, record)
		if ended == nil && heard[ch.Group] || ended != nil && allHeard {
			d.putInactive(old, &edit{record: record, was: ch, is: ended}, recorded)
		}
	}
	return nil
}

// retireUnreadable deals with the active channels that the adopted topology does not allow, as when they name an output that
// has gone. Their own later change is lost, and no node could run them. One that has ended is archived. Any other is named in
// the history, and leaves its name free, so that it can be booked again or come back from a fork.
func (d *Draft) retireUnreadable() error {
	nodes, err := d.change.Topology.Parsed()
	if err != nil {
		return err
	}
	for _, record := range d.activeOnceAdopted() {
		_, err = record.Read(nodes)
		if err == nil {
			continue
		}
		d.change.Channels = slices.DeleteFunc(d.change.Channels, func(adopted *state.Channel) bool { return adopted == record })
		if recorded, ended := d.endedByNow(nodes, record); ended != nil && recorded.Keys == record.Keys {
			d.putInactive(nodes, &edit{record: record, was: ended, is: ended}, recorded)
			continue
		}
		d.change.Channels = append(d.change.Channels, &state.Channel{Name: record.Name, Stage: state.Deleted, Removals: record.Removals})
		d.note(lose, document.Channel, record.Name, record.Keys)
		d.note("delete", document.Channel, record.Name, "")
	}
	return nil
}

// putInactive archives a channel as recorded, or deletes it if that is nil.
func (d *Draft) putInactive(nodes *config.Topology, e *edit, recorded *state.Channel) {
	if recorded == nil {
		d.putDeleted(nodes, e.was, e.record.Removals)
		d.note("delete", document.Channel, e.record.Name, "")
		return
	}
	e.next = *recorded
	d.complete(e, nodes, nodes)
	d.change.Channels = append(d.change.Channels, &e.next)
	d.note("archive", document.Channel, e.record.Name, recorded.Keys)
}

// groupsHeard returns those of which a node had followed past since, and as far as the topology that puts it in the group.
func (d *Draft) groupsHeard(shares Shares, since uint64) (map[string]bool, error) {
	topology := d.topology
	if d.change.Topology != nil {
		topology = d.change.Topology
	}
	nodes, err := topology.Parsed()
	if err != nil {
		return nil, err
	}
	needed, heard := max(since+1, topology.Revision), map[string]bool{}
	for _, s := range nodes.Nodes().Stores() {
		heard[s.Group] = heard[s.Group] || shares.Revisions[s.Name] >= needed
	}
	for _, p := range nodes.Nodes().Packagers() {
		heard[p.Group] = heard[p.Group] || shares.Revisions[p.Name] >= needed
	}
	return heard, nil
}

// putDeleted adds the record that deleting a channel leaves.
func (d *Draft) putDeleted(nodes *config.Topology, ch *config.Channel, earlier []config.Removal) {
	removals := config.Removals(nodes.With(ch), nodes.With(), d.now, earlier)
	d.change.Channels = append(d.change.Channels, &state.Channel{Name: ch.Name, Stage: state.Deleted, Removals: removals})
}
