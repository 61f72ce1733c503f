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

// A partial share is an encoder's, the source's, or one that a node has borrowed. All that it holds was committed, but it need not
// hold all of a group's plan. So it counts only for the groups in which it has followed further than the state and the whole shares.
type partialShare struct {
	follower.Copy
	decoded state.Items
	tags    []string          // that its node follows, by its own topology
	since   uint64            // of the state
	whole   map[string]uint64 // how far whole shares have followed, by tag
}

func readPartial(shares Shares, since uint64) ([]partialShare, error) {
	var all []partialShare
	for _, node := range slices.Sorted(maps.Keys(shares.Partial)) {
		p := partialShare{Copy: shares.Partial[node], since: since, whole: map[string]uint64{}}
		for _, item := range p.Items {
			err := p.decoded.Put(item)
			if err != nil {
				return nil, fmt.Errorf("the share of %s: %w", node, err)
			}
		}
		if p.decoded.Topology == nil {
			continue
		}
		p.tags = p.decoded.Topology.TagsOf(node)
		for other, revision := range shares.Revisions {
			for _, tag := range p.decoded.Topology.TagsOf(other) {
				p.whole[tag] = max(p.whole[tag], revision)
			}
		}
		all = append(all, p)
	}
	return all, nil
}

// knownTo returns the revision up to which a group's channels are known without partial shares.
func (p partialShare) knownTo(group string) uint64 {
	return max(p.since, p.whole[state.GroupTag(group)])
}

// news leaves out the records that are known already, since one of those may have been deleted since.
func (p partialShare) news() []follower.Item {
	return slices.DeleteFunc(slices.Clone(p.Items), func(item follower.Item) bool {
		record := p.decoded.Channels[item.Key]
		if record == nil {
			return state.IsOnlyForRecovery(item) && item.Revision <= p.since
		}
		return item.Revision <= p.knownTo(record.Group)
	})
}

// followed returns the revision at which the share had every channel of a group that has a tag, or 0.
func (p partialShare) followed(group, tag string) uint64 {
	revision := p.PositionIn(group).Revision
	if !slices.Contains(p.tags, tag) || revision < p.decoded.Topology.Revision {
		return 0
	}
	return revision
}

// hasLostTag reports whether the newest share that follows one of a record's tags lacks the channel.
func hasLostTag(partial []partialShare, record *state.Channel, tag string) bool {
	hadAt, lackedAt := record.Revision, uint64(0)
	for _, p := range partial {
		hadAt = max(hadAt, p.knownTo(record.Group))
		if p.decoded.Channels[state.ChannelKey(record.Name)] != nil {
			hadAt = max(hadAt, p.PositionIn(record.Group).Revision)
		} else {
			lackedAt = max(lackedAt, p.followed(record.Group, tag))
		}
	}
	return lackedAt > hadAt && slices.Contains(record.Tags, tag)
}

// adoptAbsences is adoptDeletions for partial shares. What an encoder lacks says nothing, since the channel may only
// have gone to another encoder.
func (d *Draft) adoptAbsences(partial []partialShare) error {
	topology := d.topology
	if d.change.Topology != nil {
		topology = d.change.Topology
	}
	nodes, err := topology.Parsed()
	if err != nil {
		return err
	}
	allHeard := everyGroupIsHeard(partial, nodes)
	for _, record := range d.activeOnceAdopted() {
		if !hasLostTag(partial, record, state.GroupTag(record.Group)) {
			continue
		}
		recorded, ended := d.endedByNow(nodes, record)
		if ended != nil && !allHeard {
			continue
		}
		archived := *record
		archived.Stage = state.Archived // which can be read even if the plan now lacks its group
		was, err := archived.Read(nodes)
		if err != nil {
			return fmt.Errorf("channel %s: %w", record.Name, err)
		}
		d.change.Channels = slices.DeleteFunc(d.change.Channels, func(adopted *state.Channel) bool { return adopted == record })
		d.putInactive(nodes, &edit{record: record, was: was, is: ended}, recorded)
	}
	return nil
}

// everyGroupIsHeard reports whether a store or packager of each has followed past the state, on its own share or a borrowed one.
func everyGroupIsHeard(partial []partialShare, nodes *config.Topology) bool {
	for _, store := range nodes.Nodes().Stores() {
		group := config.GroupLabel(store.Group)
		heard := slices.ContainsFunc(partial, func(p partialShare) bool {
			return max(p.knownTo(group), p.followed(group, state.GroupTag(group))) > p.since
		})
		if !heard {
			return false
		}
	}
	return true
}

// activeOnceAdopted returns the records that the change so far leaves active, in the order of their names.
func (d *Draft) activeOnceAdopted() (active []*state.Channel) {
	inState, _ := d.state.Tagged(state.ActiveTag)
	records := map[string]*state.Channel{}
	for _, record := range slices.Concat(inState, d.change.Channels) {
		records[state.ChannelKey(record.Name)] = record
	}
	for _, key := range slices.Sorted(maps.Keys(records)) {
		if records[key].Stage == state.Active {
			active = append(active, records[key])
		}
	}
	return active
}

// OverlayFile lays shares over an operator's file. It is for a cluster in which only encoders still have the plan, since they lack the
// channels of outside encoders, and the archived ones.
func OverlayFile(file *document.File, shares Shares, now time.Time) (*document.File, error) {
	if len(shares.Partial) == 0 {
		return file, nil
	}
	theirs, err := Recover(state.New(), shares, 0, "", now)
	if err != nil {
		return nil, err
	}
	merged := &document.File{
		Topology: theirs.Topology.NamingLive(), Ladders: map[string]document.Document{}, Channels: map[string]document.Document{},
		Revoked: slices.Compact(slices.Sorted(slices.Values(slices.Concat(file.Revoked, theirs.Revoked)))),
	}
	maps.Copy(merged.Ladders, file.Ladders)
	maps.Copy(merged.Ladders, theirs.Ladders)
	maps.Copy(merged.Channels, file.Channels)
	for _, record := range theirs.Channels {
		merged.Channels[record.Name] = record.Keys
		if !record.Exists() {
			delete(merged.Channels, record.Name)
		}
	}
	return merged, nil
}
