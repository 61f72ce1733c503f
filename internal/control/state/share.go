package state

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"lockstep/internal/control/catalog"
	"lockstep/internal/control/follower"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// Share is what a node knows of the plan. The zero Share is empty. It is not safe for concurrent use, but what it returns is.
type Share struct {
	// OwnAddresses lets a host's addresses stand even where the plan has replaced them.
	OwnAddresses bool

	Items
	revision  uint64
	nodes     *config.Topology
	parsed    map[string]parsed // by key
	hosted    hosted
	cancelled map[string][]uint64 // by the key of a deleted record
}

// parsed is a channel, and what it was read from.
type parsed struct {
	channel *config.Channel
	record  *Channel
	nodes   *config.Topology
}

// update reads a later record. Most changes, such as a move or a cue, leave the keys and ladders alone, and those are
// nearly all of the work.
func (p parsed) update(record *Channel, nodes *config.Topology) (*config.Channel, error) {
	was := p.record
	if p.nodes == nodes && was.Stage == record.Stage && record.Stage == Active && was.Keys == record.Keys && was.Ladders == record.Ladders {
		return record.completing(*p.channel, nodes), nil
	}
	return record.Read(nodes)
}

// hosted is a topology's nodes with one host's settings.
type hosted struct {
	topology *Topology
	host     *config.Cluster
	builder  *config.Builder
}

// Items are the decoded items of a share.
type Items struct {
	Topology  *Topology
	Channels  map[string]*Channel         // by ChannelKey
	TakenDown map[string]config.Takedowns // by TakedownsKey
	Revoked   []string
	// CatalogRevision is that of the catalog's last change.
	CatalogRevision uint64

	catalogHead    catalog.State
	catalogRecords map[string]catalog.Channel // by name
}

// Put decodes an item, or takes it out if it has no value. It passes over kinds that only a later version knows.
func (s *Items) Put(item follower.Item) error {
	if s.Channels == nil {
		s.Channels, s.TakenDown = map[string]*Channel{}, map[string]config.Takedowns{}
		s.catalogRecords = map[string]catalog.Channel{}
	}
	switch kind, name := document.SplitKey(item.Key); {
	case len(item.Value) == 0 && kind == catalogRecordKind:
		delete(s.catalogRecords, name)
	case len(item.Value) == 0:
		delete(s.Channels, item.Key) // nothing else leaves a share
	case item.Key == CatalogKey:
		return decodeItem(item, func(head *catalog.State) { s.catalogHead, s.CatalogRevision = *head, item.Revision })
	case kind == catalogRecordKind:
		return decodeItem(item, func(record *catalog.Channel) { s.catalogRecords[name] = *record })
	case item.Key == TopologyKey:
		return decodeItem(item, func(t *Topology) { s.Topology = t })
	case item.Key == RevokedKey:
		return decodeItem(item, func(names *[]string) { s.Revoked = *names })
	case kind == document.Channel:
		return decodeItem(item, func(ch *Channel) { s.Channels[item.Key] = ch })
	case kind == takedownsKind:
		return decodeItem(item, func(all *config.Takedowns) { s.TakenDown[item.Key] = *all })
	}
	return nil
}

func decodeItem[T any](item follower.Item, keep func(*T)) error {
	value := new(T)
	err := json.Unmarshal(item.Value, value)
	if err != nil {
		return fmt.Errorf("%s: %w", item.Key, err)
	}
	keep(value)
	return nil
}

// Takedowns returns those of every channel.
func (s *Items) Takedowns() config.Takedowns {
	return config.Takedowns(nil).With(slices.Concat(slices.Collect(maps.Values(s.TakenDown))...)...)
}

// Catalog returns the catalog, as far as it concerns the share's channels.
func (s *Items) Catalog() *catalog.State {
	c := s.catalogHead
	c.Channels = maps.Clone(s.catalogRecords)
	return &c
}

// Apply brings the share up to date, and parses only what has changed. If this version cannot read something, the error
// names it, the share keeps what it last read of it, and all else is still applied.
func (s *Share) Apply(changes follower.Changes) error {
	if s.parsed == nil {
		s.parsed, s.cancelled = map[string]parsed{}, map[string][]uint64{}
	}
	if changes.Whole {
		s.Channels, s.Revoked = nil, nil
		clear(s.cancelled)
	}
	s.revision = changes.Revision
	var problems []error
	changed := map[string]bool{}
	for _, item := range changes.Items {
		problems, changed[item.Key] = append(problems, s.Put(item)), true
		s.noteCancelled(item)
	}
	if changed[TopologyKey] && s.Topology != nil {
		nodes, err := s.Topology.Parsed()
		if err == nil {
			s.nodes = nodes
		}
		problems = append(problems, err)
	}
	maps.DeleteFunc(s.parsed, func(key string, _ parsed) bool { return s.Channels[key] == nil })
	for key, record := range s.Channels {
		if s.nodes == nil || !changed[key] && !changed[TopologyKey] {
			continue
		}
		ch, err := s.parsed[key].update(record, s.nodes)
		if err != nil {
			problems = append(problems, fmt.Errorf("channel %s: %w", record.Name, err))
			continue
		}
		ch.Gate, ch.OtherEncoders = s.Topology.Gate(), nil
		for _, group := range EncoderGroups(record.Tags) {
			if group != ch.Group && !ch.Gate.Writes(outcome.Recorded) {
				ch.OtherEncoders = append(ch.OtherEncoders, group)
			}
		}
		s.parsed[key] = parsed{ch, record, s.nodes}
	}
	return errors.Join(problems...)
}

// Cluster returns the share as a node follows it: every node, and only the share's channels, in the order of their names.
// Of host, which is the node's own file, only the host's settings count. It returns nil until the share has a topology.
func (s *Share) Cluster(host *config.Cluster) *config.Cluster { return s.ClusterWith(host, s.Parsed()) }

// Parsed returns the share's channels, in the order of their names.
func (s *Share) Parsed() (channels []*config.Channel) {
	for _, key := range slices.Sorted(maps.Keys(s.parsed)) {
		channels = append(channels, s.parsed[key].channel)
	}
	return channels
}

// ClusterWith is Cluster with other channels.
func (s *Share) ClusterWith(host *config.Cluster, channels []*config.Channel) *config.Cluster {
	if s.nodes == nil {
		return nil
	}
	if s.hosted.topology != s.Topology || s.hosted.host != host {
		former := s.Topology.Former
		if s.OwnAddresses {
			former = nil
		}
		nodes := s.nodes.Unplaced(nil)
		document.SetHostSettings(nodes, host, former)
		nodes.Place()
		s.hosted = hosted{s.Topology, host, config.NewBuilder(nodes)}
	}
	c := s.hosted.builder.WithChannels(channels)
	c.Departed, c.Cancelled = s.Topology.Departed, slices.Concat(slices.Collect(maps.Values(s.cancelled))...)
	slices.Sort(c.Cancelled)
	c.Edition, c.Revoked, c.Gate = s.Topology.EditionAt(s.revision), s.Revoked, s.Topology.Gate()
	return c
}
