package state

import (
	"maps"
	"slices"

	"lockstep/internal/control/follower"
	"lockstep/internal/plan/document"
)

var _ follower.Source = (*State)(nil)

// Changes implements follower.Source. Every node has the topology and the revoked users. A store or packager also has its
// group's active channels, their catalog, all takedowns, and what inactive.go and for_recovery.go describe.
// An encoder or the source has the active channels that it may have to feed. An encoder also has their deletions and receipts.
func (s *State) Changes(node string, after uint64) follower.Changes {
	changes, values := s.changed(node, after)
	changes.Items = s.encodeItems(values)
	return changes
}

// changed leaves the encoding to its caller, so that Apply does not wait for it.
func (s *State) changed(node string, after uint64) (follower.Changes, map[string]Revised[any]) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.topology == nil {
		return follower.Changes{Revision: s.revision, Whole: after == 0}, nil
	}
	var tags []*tag
	keepsMedia := slices.Contains(s.topology.TagsOf(node), everyone)
	whole := after < s.tagsSince(node) || keepsMedia && after < s.archives.Rewritten || s.receipts.forgotShared(after)
	for _, name := range s.topology.TagsOf(node) {
		if t := s.tags[name]; t != nil {
			tags, whole = append(tags, t), whole || after < t.since
		}
	}
	values := map[string]Revised[any]{}
	if whole || s.topology.Revision > after {
		values[TopologyKey] = Revised[any]{s.topology, s.topology.Revision}
	}
	if s.revoked.Revision > after || whole && s.revoked.Revision > 0 {
		values[RevokedKey] = Revised[any]{s.revoked.Value, s.revoked.Revision}
	}
	for _, t := range tags {
		if whole {
			for key := range t.members {
				values[key] = s.item(key)
			}
			continue
		}
		for i := len(t.recent) - 1; i >= 0 && t.recent[i].revision > after; i-- {
			key := t.recent[i].key
			if slices.ContainsFunc(tags, func(t *tag) bool { _, has := t.members[key]; return has }) {
				values[key] = s.item(key)
			} else {
				values[key] = Revised[any]{Revision: max(values[key].Revision, t.recent[i].revision)}
			}
		}
	}
	if whole {
		after = 0
	}
	if keepsMedia {
		s.addCatalog(values, whole || s.archives.Revision > after)
		s.addLadders(values, after)
	} else {
		keepOnlyDeletions(values, whole)
	}
	s.addReceipts(values, s.topology.TagsOf(node), after)
	return follower.Changes{Revision: s.revision, Whole: whole}, values
}

// addCatalog adds the records that go with the channels among some items, and perhaps the catalog's head.
func (s *contents) addCatalog(values map[string]Revised[any], head bool) {
	records := map[string]Revised[any]{}
	for key, v := range values {
		kind, name := document.SplitKey(key)
		if kind != document.Channel {
			continue
		}
		name = s.channel(name).Name
		record := s.catalogRecord(name)
		if record.Value != nil {
			if v.Value == nil {
				record = v
			}
			records[document.Key(catalogRecordKind, name)] = record
		}
	}
	maps.Copy(values, records)
	if head {
		values[CatalogKey] = Revised[any]{s.archives.Catalog.Share(nil), s.archives.Revision}
	}
}

// Lookup returns the items of one channel, for a packager that is asked for a channel outside its share: one of another
// group, or one that is archived. It returns none if there is no such channel.
func (s *State) Lookup(name string) []follower.Item {
	values := map[string]Revised[any]{}
	s.mu.RLock()
	if ch := s.channel(name); ch.Exists() && ch.Name == name {
		values[ChannelKey(name)] = Revised[any]{ch, ch.Revision}
		s.addCatalog(values, true)
	}
	s.mu.RUnlock()
	return s.encodeItems(values)
}

// Overview returns the items that an operator's command goes by: the topology, the revoked users, the active channels, and
// those archived ones that it wants. It leaves out the channels that have not changed after a revision. Unless that is 0,
// those that have left the overview come with no value.
func (s *State) Overview(after uint64, wants func(archived string) bool) []follower.Item {
	view := s.View()
	if view.Topology == nil {
		return nil
	}
	values := map[string]Revised[any]{TopologyKey: {view.Topology, view.Topology.Revision}}
	if len(view.Revoked) > 0 {
		values[RevokedKey] = Revised[any]{view.Revoked, view.Revision}
	}
	for ch := range view.Channels {
		switch {
		case after > 0 && ch.Revision <= after:
		case ch.Stage == Active || ch.Stage == Archived && wants(ch.Name):
			values[ChannelKey(ch.Name)] = Revised[any]{ch, ch.Revision}
		case after > 0:
			values[ChannelKey(ch.Name)] = Revised[any]{Revision: ch.Revision}
		}
	}
	return s.encodeItems(values)
}

func (s *contents) item(key string) Revised[any] {
	kind, name := document.SplitKey(key)
	if kind == takedownsKind {
		return Revised[any]{s.takedowns[name].Value, s.takedowns[name].Revision}
	}
	if kind == droppedKind {
		return Revised[any]{s.dropped[name].Value, s.dropped[name].Revision}
	}
	ch := s.channel(name)
	return Revised[any]{ch, ch.Revision}
}
